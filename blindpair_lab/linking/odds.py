"""Learning, from examples, how strongly a clue speaks for a match."""

from collections.abc import Callable

import numpy as np

from blindpair_lab.linking.view import Floats

_KNOTS = 400
_LEAST_EXAMPLES = 4
_RESOLUTION = 1e-3  # of a clue; without it, a value that always repeats has no finite density


def log_odds(true: Floats, false: Floats) -> Callable[[Floats], Floats]:
    """The log of the likelihood ratio. That a clue is NaN is evidence as well."""
    absent, present = (
        np.log(_share(np.isnan(true) == missing) / _share(np.isnan(false) == missing))
        for missing in (True, False)
    )
    true, false = (np.sort(values[~np.isnan(values)]) for values in (true, false))
    if min(len(true), len(false)) < _LEAST_EXAMPLES:
        return np.zeros_like
    places = np.linspace(0, 1, _KNOTS)
    knots = np.unique([np.quantile(values, places) for values in (true, false)])
    ratios = present + np.log(_density(true, knots) / _density(false, knots))
    return lambda values: np.where(np.isnan(values), absent, np.interp(values, knots, ratios))


def log_density(examples: Floats) -> Callable[[Floats], Floats]:
    """For a clue that false matches spread evenly, so that only true ones need be learnt."""
    ordered = np.sort(examples)
    if len(ordered) < _LEAST_EXAMPLES:
        return np.zeros_like
    knots = np.quantile(ordered, np.linspace(0, 1, _KNOTS))
    beyond = np.geomspace(_RESOLUTION, 1e4, 50)
    knots = np.unique([*knots, *(ordered[0] - beyond), *(ordered[-1] + beyond)])
    densities = np.log(_density(ordered, knots))
    return lambda values: np.interp(values, knots, densities)


def _share(flags: Floats) -> float:
    return float((flags.sum() + 1) / (len(flags) + 2))


def _density(ordered: Floats, at: Floats) -> Floats:
    """By nearest neighbours, which follow a sharp edge and a spike alike.

    Beyond the examples it falls fast, yet never to zero: one slow packet must not rule a match out.
    """
    count = round(len(ordered) ** 0.6)
    first = np.clip(np.searchsorted(ordered, at) - count, 0, max(0, len(ordered) - 2 * count))
    near = ordered[first[:, None] + np.arange(min(2 * count, len(ordered)))]
    distances = np.sort(np.abs(near - at[:, None])) + _RESOLUTION
    reach = distances[:, count - 1]
    within = np.searchsorted(ordered, at + reach) - np.searchsorted(ordered, at - reach)
    spread = reach - distances[:, 0] + _RESOLUTION
    density: Floats = within / (2 * len(ordered) * reach) * (spread / reach) ** 2
    return density
