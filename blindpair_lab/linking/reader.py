"""The best attacker on a quiet day: it has read one question, and sees every session.

It has the clients' code and knows how people behave, so it learns its odds from a long rehearsal.
It then weighs all of the day's sessions against all of its requests at once. Last, it looks at the
text: whoever pastes a letter has not been online for long.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array, csr_array

from blindpair_lab.linking.clues import manner, session_clues
from blindpair_lab.linking.odds import log_density
from blindpair_lab.linking.view import Floats, Indices, View

# A session's end may depend on how soon it asked, so it is learnt apart for each of so many bands.
_BANDS = 10
_TEXT_BANDS = 100
_ROUNDS = 30
_NEVER = 1e-9


class Suspects(NamedTuple):
    """Each has a row for each visit's own request, with the odds that each visit made it."""

    by_timing: csr_array
    by_text_too: csr_array


def suspects(view: View, rehearsal: View) -> Suspects:
    visits, stints = _couples(view)
    asked_s, left_s, polls = (clue(visits, stints) for clue in session_clues(view))
    own = np.arange(len(rehearsal.truth)), np.array(rehearsal.truth)
    known_asked_s, known_left_s = (clue(*own) for clue in session_clues(rehearsal)[:2])
    known_pasted = np.array([rehearsal.stints[each].is_pasted for each in rehearsal.truth])
    known_kinds, kinds = (np.array([*map(manner, each.visits)]) for each in (rehearsal, view))
    odds, pasted_share = polls + _NEVER, np.zeros(len(visits))
    for kind in set(kinds):
        known, ours = known_kinds == kind, (kinds == kind)[visits]
        examples = known_asked_s[known], known_left_s[known]
        odds[ours] *= _density(*examples, asked_s[ours], left_s[ours])
        known_bands, bands = _bands(known_asked_s[known], asked_s[ours], _TEXT_BANDS)
        counts = (np.bincount(known_bands, it, _TEXT_BANDS) for it in (known_pasted[known], None))
        pasted_share[ours] = ((next(counts) + 0.1) / (next(counts) + 0.2))[bands]
    chances = _match(visits, stints, odds)
    is_pasted = np.array([stint.is_pasted for stint in view.stints])[stints]

    def by_request(values: Floats) -> csr_array:
        shape = len(view.stints), len(view.visits)
        return coo_array((values, (stints, visits)), shape).tocsr()[np.array(view.truth)]

    with_text = chances * np.where(is_pasted, pasted_share, 1 - pasted_share)
    return Suspects(by_request(chances), by_request(with_text))


def _couples(view: View) -> tuple[Indices, Indices]:
    """Each visit, with every request that left its gateway while it was online."""
    times_s = np.array([stint.question.at_s for stint in view.stints])
    gateways = np.array([stint.gateway.hex() for stint in view.stints])
    is_at = {gateway: gateways == gateway for gateway in set(gateways)}
    rows = [
        np.flatnonzero(
            is_at[visit.gateway.hex()]
            & (visit.sent[0].at_s < times_s)
            & (times_s < visit.passed_s[-1] + view.batch_s)
        )
        for visit in view.visits
    ]
    return np.repeat(np.arange(len(rows)), [*map(len, rows)]), np.concatenate(rows)


def _density(known_first: Floats, known_second: Floats, first: Floats, second: Floats) -> Floats:
    """Of two numbers together."""
    logs = log_density(known_first)(first)
    known_bands, bands = _bands(known_first, first, _BANDS)
    for band in range(_BANDS):
        logs[bands == band] += log_density(known_second[known_bands == band])(second[bands == band])
    return np.exp(logs)


def _bands(examples: Floats, values: Floats, count: int) -> tuple[Indices, Indices]:
    """The band of each example and of each value. All bands hold equally many examples."""
    edges = np.quantile(examples, np.linspace(0, 1, count + 1)[1:-1])
    return np.searchsorted(edges, examples), np.searchsorted(edges, values)


def _match(visits: Indices, stints: Indices, odds: Floats) -> Floats:
    """Belief propagation: each visit made one request, and each request has at most one author."""
    is_free = np.ones(len(odds))
    for _ in range(_ROUNDS):
        shares = odds * is_free / np.bincount(visits, odds * is_free)[visits]
        claims = shares / is_free / np.maximum(1 - shares, _NEVER)
        is_free = 1 / np.maximum(1, 1 + np.bincount(stints, claims)[stints] - claims)
    chances: Floats = claims / (1 + np.bincount(stints, claims)[stints])
    return chances
