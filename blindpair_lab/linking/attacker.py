"""Matches askers to requests. docs/RESULTS.md gives what it achieves.

It is told the truth about half of the askers, learns its odds from those, and is scored on the
other half; then the halves change places. Of all its ways to guess, the best one counts.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from statistics import fmean

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array, csr_array, eye_array, hstack
from scipy.sparse.csgraph import min_weight_full_bipartite_matching

from blindpair_lab.linking.clues import Clue, batch_due, batches, find_clues, manner, session_clues
from blindpair_lab.linking.odds import log_density, log_odds
from blindpair_lab.linking.view import Floats, Indices, Stint, View

_CLUES = ("length", "end", "stall", "failover", "draw", "order", "ledger", "mark", "ticket")
ATTACKS = {
    "start": ("start",),
    **{clue: ("start", clue) for clue in _CLUES},
    "all": ("start", *_CLUES),
}
INFORMED = {"habit": ("start", "habit")}
"""For an attacker who knows each asker's `max_tokens`, which no link shows."""
AFTER_A_DEATH = {
    "start": ("start",),
    "adopter": ("start", "adopter"),
    "move": ("start", "adopter", "move"),
}
"""For the askers of a gateway that died: where each went, and then also when."""

_WINDOW_MARGIN_S = 0.1
_FALSE_EXAMPLES = 50_000
_BALANCING_ROUNDS = 15
_NEVER = 1e-6
_SHORTLIST = 32
_Z_95 = 1.96


@dataclass(frozen=True)
class Score:
    linked: int
    askers: int

    @property
    def rate(self) -> float:
        return self.linked / self.askers

    @property
    def interval(self) -> tuple[float, float]:
        """Wilson's, at 95%."""
        weight = _Z_95**2 / self.askers
        middle = self.rate + weight / 2
        half = math.sqrt(weight * self.rate * (1 - self.rate) + weight**2 / 4)
        return (middle - half) / (1 + weight), (middle + half) / (1 + weight)

    def __str__(self) -> str:
        return "{:.2%} ({:.2%} to {:.2%})".format(self.rate, *self.interval)


@dataclass(frozen=True)
class Linking:
    """Guessing names a request of the asker's own batch, or any pair that was at work."""

    request: Score
    chance: float
    batch_size: float  # that an asker's has, on average, without any that were ruled out as cover
    pair: Score
    pair_chance: float


Hits = Counter[tuple[str, str, str]]
"""Askers linked, by what was named, by attack, and by the rule for guessing. They add up."""


def assess(view: View, whole: View | None = None, hits: Hits | None = None) -> Linking:
    """`whole` has the true times, if `view` lacks them. `hits` are the attack's, if it has run."""
    whole, hits = whole or view, hits or attack(view)
    sizes, askers = _batch_sizes(whole), len(view.truth)
    pairs = Counter(epoch for epoch, _ in {(stint.epoch, stint.pair) for stint in whole.stints})
    return Linking(
        request=best(hits, askers),
        chance=fmean(1 / size for size in sizes),
        batch_size=fmean(sizes),
        pair=best(hits, askers, named="pair"),
        pair_chance=fmean(1 / pairs[whole.stints[own].epoch] for own in whole.truth),
    )


def _batch_sizes(view: View) -> list[int]:
    by_gateway = defaultdict(list)
    for stint in view.stints:
        if not stint.is_ruled_out:
            by_gateway[stint.gateway].append(stint)
    sizes: dict[Stint, int] = {}
    for stints in by_gateway.values():
        times_s = np.array([stint.question.at_s for stint in stints])
        sizes.update(zip(stints, map(len, batches(times_s)), strict=True))
    return [sizes[view.stints[own]] for own in view.truth]


def attack(
    view: View, attacks: dict[str, tuple[str, ...]] = ATTACKS, among: Indices | None = None
) -> Hits:
    """With `among`, only those visits are scored. It is not told which they are."""
    clues, hits = find_clues(view), Hits()
    for known, half in _halves(view):
        scored = half if among is None else np.intersect1d(half, among)
        board = _Board(view, clues["start"], known)
        names = {name for used in attacks.values() for name in used}
        evidence = {name: np.sum([board.weigh(c) for c in clues[name]], 0) for name in names}
        for name, used in attacks.items():
            for named, rule, is_right in board.guess(np.sum([evidence[each] for each in used], 0)):
                hits[named, name, rule] += int(is_right[scored].sum())
    return hits


def suspects(view: View) -> csr_array:
    """For whoever has read one question: a row for each visit's own request, with the chance that
    each visit made it. It goes by sessions alone, and learns each kind of client's ways apart.
    """
    opened, closed, polls_in_batch = session_clues(view)
    kinds, truth = np.array([manner(visit) for visit in view.visits]), np.array(view.truth)
    chances = csr_array((len(truth), len(truth)))
    for known, scored in _halves(view):
        board = _Board(view, [opened, closed], known)
        visits, stints = board.couples
        evidence = np.log(polls_in_batch(visits, stints) + _NEVER)
        for kind, clue in itertools.product(set(kinds), (opened, closed)):
            examples, own = known[kinds[known] == kind], kinds[visits] == kind
            weigh = log_density(clue(examples, truth[examples]))
            evidence[own] += weigh(clue(visits[own], stints[own]))
        shape = len(view.stints), len(truth)
        by_stint = coo_array((board.chances(evidence), (stints, visits)), shape).tocsr()
        chances += by_stint[truth].multiply(np.isin(np.arange(len(truth)), scored)[:, None])
    return chances


def _halves(view: View) -> list[tuple[Indices, Indices]]:
    """Whom it learns from, and whom it is scored on.

    They are the askers of alternate batches. If it knew some of a batch, it could rule their
    requests out, and would seem to beat guessing even where there was nothing to find.
    """
    positions = np.arange(len(view.visits))
    if len(positions) == 1:  # A lone asker has nobody else to learn from, and gives itself away.
        return [(positions, positions)]
    _, turns = np.unique([batch_due(it, view.batch_s) for it in view.visits], return_inverse=True)
    is_odd = (turns if turns.any() else positions) % 2 == 1
    return [(positions[is_odd], positions[~is_odd]), (positions[~is_odd], positions[is_odd])]


def best(hits: Hits, askers: int, among: Iterable[str] = ATTACKS, named: str = "request") -> Score:
    counts = (count for key, count in hits.items() if key[0] == named and key[1] in among)
    return Score(max(counts), askers)


class _Board:
    """Every couple of a visit and a stint that could belong together, ordered by visit."""

    def __init__(self, view: View, timings: list[Clue], known: Indices) -> None:
        self._known, self._truth = known, np.array(view.truth)
        self._shape = len(view.visits), len(view.stints)
        _, self._pairs = np.unique([stint.pair.hex() for stint in view.stints], return_inverse=True)
        self._random = np.random.default_rng(0)
        rows = list(self._candidates(view, timings))
        self._visits = np.repeat(np.arange(len(rows)), [len(row) for row in rows])
        self._stints = np.concatenate(rows)
        self._row_starts = np.searchsorted(self._visits, np.arange(len(rows)))

    def weigh(self, clue: Clue) -> Floats:
        values = clue(self._visits, self._stints)
        is_false = np.isin(self._visits, self._known) & (self._stints != self._truth[self._visits])
        false = self._random.permutation(values[is_false])[:_FALSE_EXAMPLES]
        return log_odds(clue(self._known, self._truth[self._known]), false)(values)

    @property
    def couples(self) -> tuple[Indices, Indices]:
        return self._visits, self._stints

    def chances(self, evidence: Floats) -> Floats:
        likeliest = np.maximum.reduceat(evidence, self._row_starts)
        odds = np.exp(np.maximum(evidence - likeliest[self._visits], -100))
        # Ties are broken at random. The order of the lab's own lists must not give the truth away.
        return self._balance(odds) * self._random.uniform(0.99, 1, len(odds))

    def guess(self, evidence: Floats) -> Iterator[tuple[str, str, NDArray[np.bool_]]]:
        """Naming one pair for many askers is wrong for most of them, and yet may link more."""
        chances = self.chances(evidence)
        assigned, true_pairs = self._assign(chances), self._pairs[self._truth]
        yield "request", "likeliest", self._likeliest(chances, self._stints) == self._truth
        yield "request", "assignment", assigned == self._truth
        yield "pair", "likeliest", self._likeliest(chances, self._pairs[self._stints]) == true_pairs
        yield "pair", "assignment", np.append(self._pairs, -1)[assigned] == true_pairs

    def _candidates(self, view: View, timings: list[Clue]) -> Iterator[Indices]:
        """At its gateway, and about as far from its first polls as known askers' were."""
        possible = np.flatnonzero([not stint.is_ruled_out for stint in view.stints])
        gateways = np.array([view.stints[position].gateway.hex() for position in possible])
        by_gateway = {gateway: possible[gateways == gateway] for gateway in set(gateways)}
        examples = [timing(self._known, self._truth[self._known]) for timing in timings]
        spans = [(each.min(), each.max()) for each in examples]
        for position, visit in enumerate(view.visits):
            stints = by_gateway.get(visit.gateway.hex(), possible)
            delays = (timing(np.array([position]), stints) for timing in timings)
            beyond_s = np.max(
                [abs(d - np.clip(d, *s)) for d, s in zip(delays, spans, strict=True)], 0
            )
            yield stints[beyond_s <= beyond_s.min() + _WINDOW_MARGIN_S]

    def _balance(self, odds: Floats) -> Floats:
        """Sinkhorn's scaling: each visit has one stint, and each stint at most one visit."""
        for _ in range(_BALANCING_ROUNDS):
            odds = odds / np.bincount(self._visits, odds)[self._visits]
            odds /= np.maximum(1, np.bincount(self._stints, odds))[self._stints]
        return odds

    def _likeliest(self, chances: Floats, names: Indices) -> Indices:
        guesses: Indices = coo_array((chances, (self._visits, names))).tocsr().argmax(1).ravel()
        return guesses

    def _assign(self, chances: Floats) -> Indices:
        """One to one, with the most matches to be expected. A visit may be left without."""
        order = np.lexsort((-chances, self._visits))
        kept = order[np.arange(len(order)) - self._row_starts[self._visits] < _SHORTLIST]
        # In whole numbers, since the solver can loop for ever on rounding errors.
        costs = 1 + np.round(1e6 * (1 - chances[kept]))
        matches = coo_array((costs, (self._visits[kept], self._stints[kept])), self._shape)
        choices = hstack([matches, (2 + 1e6) * eye_array(self._shape[0])], "csr")
        _, stints = min_weight_full_bipartite_matching(choices)
        guesses: Indices = np.minimum(stints, len(self._pairs))
        return guesses
