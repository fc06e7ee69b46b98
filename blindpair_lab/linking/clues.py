"""Clues: each is a number that sets a client's link against an attempt on a pair's.

The attacker need not know what the number should be. It learns how it falls for true matches and
for false ones, so a clue that the defences have emptied costs it next to nothing.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np

from blindpair.protocol.config import Rules
from blindpair_lab.linking.view import Call, Floats, Indices, Packet, Stint, View, Visit

Clue = Callable[[Indices, Indices], Floats]
"""From positions of visits and of stints. It is NaN where there is nothing to go by."""

RETRIES_FOLLOWED = 3
_RULES = Rules("", bytes(32))
_PERIOD_S = _RULES.poll_period_s
_WRITES_FOLLOWED = 12
_HEARD_FOLLOWED = 100
_MOVED_FOLLOWED = 2  # A claim takes one poll, and a retry two.
_TOGETHER_S = 0.05  # Polls that pass within this were made before either had its reply.
_APART_S = 1e5  # longer than any trial


def find_clues(view: View) -> dict[str, list[Clue]]:
    def gap(of_stint: Callable[[Stint], float], of_visit: Callable[[Visit], float]) -> Clue:
        theirs, ours = _each(of_stint, view.stints), _each(of_visit, view.visits)
        return lambda visits, stints: theirs[stints] - ours[visits]

    clues = {
        "start": [gap(_started_at_s, at_s) for at_s in (_first_at_s, _second_at_s)],
        "length": [
            gap(lambda stint: stint.question.size, lambda visit: _largest(visit.sent).size),
            gap(lambda stint: _log_total(stint.tokens), lambda visit: _log_total(visit.received)),
        ],
        "end": [gap(at_s, _last_at_s) for at_s in (_started_at_s, _ended_at_s)],
        "stall": [gap(lambda s: _pause_at_s(s.tokens), lambda v: _pause_at_s(v.received))],
        "failover": [
            gap(lambda s: _started_at_s(_last(s)) if s.retry else math.nan, _resent_at_s),
            *(_retry_phase(view, number) for number in range(RETRIES_FOLLOWED)),
        ],
        "draw": [gap(_started_at_s, lambda visit: (visit.draws_s or [math.nan])[-1])],
        "order": [
            _order(view, lambda stint: (_started_at_s(stint),) * 2),
            _order(view, lambda stint: stint.writes[0] if stint.writes else (math.nan,) * 2),
        ],
        "ledger": [
            gap(_written_at_s(0), _first_at_s),
            gap(_written_at_s(0), _second_at_s),
            gap(_written_at_s(-1), _last_at_s),
        ],
        "mark": _marks(view, lambda stint: [packet.at_s for packet in stint.writes]),
        "ticket": [
            _next_ticket(view, number, is_part)
            for number in range(RETRIES_FOLLOWED)
            for is_part in (False, True)
        ],
        "adopter": [_same_gateway(view)],
        "move": [
            gap(partial(_seen_at_s, seen), partial(_moved_at_s, number))
            for seen in (_claim, _retry)
            for number in range(_MOVED_FOLLOWED)
        ],
        "habit": [gap(_answer_tokens, lambda visit: visit.habit or math.nan)],
    }
    if any(visit.loads_s for visit in view.visits):
        clues["draw"].append(gap(_started_at_s, lambda visit: (visit.loads_s or [math.nan])[-1]))
    if any(stint.heard_s for stint in view.stints):
        clues["end"].append(gap(lambda stint: (stint.heard_s or [math.nan])[-1], _last_at_s))
        clues["mark"] += _marks(view, lambda stint: stint.heard_s, _HEARD_FOLLOWED)
    return clues


def session_clues(view: View) -> tuple[Clue, Clue, Clue]:
    """What a session shows, however long it is: the time from its start until the request, the
    time from the answer's end until its own, and how many of its polls could have met the batch.
    """
    started_s, ended_s = _each(_started_at_s, view.stints), _each(_ended_at_s, view.stints)
    first_s, last_s = _each(_first_at_s, view.visits), _each(_last_at_s, view.visits)
    passed_s = _time_line(view)

    def polls_in_batch(visits: Indices, stints: Indices) -> Floats:
        at_s = started_s[stints] + visits * _APART_S
        counts = np.searchsorted(passed_s, at_s) - np.searchsorted(passed_s, at_s - view.batch_s)
        return counts.astype(np.float64)

    return (
        lambda visits, stints: started_s[stints] - first_s[visits],
        lambda visits, stints: last_s[visits] - ended_s[stints],
        polls_in_batch,
    )


def manner(visit: Visit) -> str:
    """Its kind of client, and whether it ended on a boundary, which a closed tab seldom does."""
    is_on_boundary = -_last_at_s(visit) % _RULES.poll_boundary_s <= _PERIOD_S
    return f"{visit.kind} {is_on_boundary}"


def batch_due(visit: Visit, batch_s: float) -> float:
    """The number of the batch that its question catches, if it asks at once."""
    return _second_at_s(visit) // batch_s


def batches(times_s: Floats) -> Iterator[Indices]:
    """For each time, the positions of all that are in one batch with it."""
    order = np.argsort(times_s)
    reach_s = _RULES.batch_s / 3
    firsts, ends = (np.searchsorted(times_s[order], times_s + by_s) for by_s in (-reach_s, reach_s))
    return (order[first:end] for first, end in zip(firsts, ends, strict=True))


def _order(view: View, moment: Callable[[Stint], tuple[float, float]]) -> Clue:
    """A request's place in its batch, against a client's among those that were ready for it.

    `moment` gives a request's time, and a number by which it is ordered.
    """
    lanes = {key: at * _APART_S for at, key in enumerate({s.gateway for s in view.stints})}
    times_s, ranks = np.array([moment(stint) for stint in view.stints], np.float64).T
    times_s += _each(lambda s: math.nan if s.is_ruled_out else lanes[s.gateway], view.stints)
    places = np.array(
        [
            (np.sum(ranks[batch] < rank) + 0.5) / max(1, len(batch))
            for rank, batch in zip(ranks, batches(times_s), strict=True)
        ]
    )
    ready_s = _each(lambda v: _second_at_s(v) + lanes.get(v.gateway, 0), view.visits)
    in_turn_s = np.sort(ready_s)
    turns = np.searchsorted(in_turn_s, ready_s)
    firsts, ends = (np.searchsorted(in_turn_s, times_s - by_s) for by_s in (view.batch_s, 0))
    sizes = np.where(np.isnan(times_s), math.nan, np.maximum(1, ends - firsts))
    return lambda v, s: places[s] - (turns[v] - firsts[s] + 0.5) / sizes[s]


def _marks(
    view: View, times_s: Callable[[Stint], list[float]], followed: int = _WRITES_FOLLOWED
) -> list[Clue]:
    """How long the relay had passed on no poll, at each of a request's later events.

    An event that a poll sets off never falls deep in a mark, even if it waits for a batch.
    """
    events_s = np.full((len(view.stints), followed), math.nan)
    for row, stint in zip(events_s, view.stints, strict=True):
        later_s = times_s(stint)[1 : 1 + followed]
        row[: len(later_s)] = later_s
    passed_s = _time_line(view)

    def clue(summary: Callable[..., Any], visits: Indices, stints: Indices) -> Floats:
        if not passed_s[1:].size:
            return np.full(len(visits), math.nan)
        at_s = events_s[stints] + visits[:, None] * _APART_S
        silences_s = at_s - passed_s[np.searchsorted(passed_s, at_s) - 1]
        summaries: Floats = summary(np.ma.masked_invalid(silences_s), axis=1).filled(math.nan)
        return summaries

    return [partial(clue, summary) for summary in (np.ma.max, np.ma.std)]


def _time_line(view: View) -> Floats:
    """When polls were passed on. Each visit has a stretch of it, so one search serves them all."""
    shifted = (np.add(visit.passed_s, at * _APART_S) for at, visit in enumerate(view.visits))
    return np.concatenate([[-math.inf], *shifted])


def _written_at_s(number: int) -> Callable[[Stint], float]:
    return lambda stint: stint.writes[number].at_s if stint.writes else math.nan


def _retry_phase(view: View, number: int) -> Clue:
    """How long after the client's first poll since a committee was lost the next one started."""
    lost = [_chain(stint)[number : number + 2] for stint in view.stints]
    lost_at_s = _each(lambda two: two[0].ended_at_s if two[1:] else math.nan, lost)
    again_at_s = _each(lambda two: _started_at_s(two[1]) if two[1:] else math.nan, lost)
    poll_at_s = _each(lambda visit: visit.sent[-1].at_s, view.visits)

    def clue(visits: Indices, stints: Indices) -> Floats:
        until_poll_s = (poll_at_s[visits] - lost_at_s[stints]) % _PERIOD_S
        return again_at_s[stints] - lost_at_s[stints] - until_poll_s

    return clue


def _next_ticket(view: View, number: int, is_part: bool) -> Clue:
    """By how many batches a later attempt left after the one that this client's polls would meet.

    A client needs one poll to ask for it and one to submit it, and before a next part, one more to
    fetch the last output. A relay that held any of those up knows what it did to the batch.
    """
    couples = [_chain(stint)[number : number + 2] for stint in view.stints]
    ended_s = _each(lambda two: two[0].ended_at_s if two[1:] else math.nan, couples)
    again_s = _each(lambda two: _started_at_s(two[1]) if two[1:] else math.nan, couples)
    # The gateway makes no offer until the batch that an unhindered client is sure to reach is near.
    reached_s = ended_s + (2 + is_part) * _PERIOD_S + _TOGETHER_S
    due_s = again_s + np.ceil((reached_s - again_s) / view.batch_s) * view.batch_s
    offered_s = due_s - view.batch_s - _PERIOD_S
    passed_s = np.append(_time_line(view), math.inf)

    def following(at_s: Floats) -> Floats:
        return passed_s[np.minimum(np.searchsorted(passed_s, at_s), len(passed_s) - 1)]

    def clue(visits: Indices, stints: Indices) -> Floats:
        lane_s = visits * _APART_S
        ready_s = offered_s[stints] + lane_s
        if is_part:
            ready_s = np.maximum(ready_s, following(ended_s[stints] + lane_s) + _TOGETHER_S)
        submitted_s = following(following(ready_s) + _TOGETHER_S) - lane_s
        batches = np.floor((again_s[stints] - submitted_s) / view.batch_s)
        return np.where(submitted_s < again_s[stints] + _APART_S / 2, batches, math.nan)

    return clue


def _same_gateway(view: View) -> Clue:
    """Whether a request turned up at the gateway to which this client moved."""
    numbers: dict[bytes, int] = {}

    def number(call: Call | None) -> float:
        return numbers.setdefault(call.gateway, len(numbers)) if call else math.nan

    theirs = _each(lambda stint: number(next(iter(calls_elsewhere(stint)), None)), view.stints)
    ours = _each(lambda visit: number(next(iter(visit.moved), None)), view.visits)
    return lambda visits, stints: np.sign(abs(theirs[stints] - ours[visits]))


def calls_elsewhere(stint: Stint) -> list[Call]:
    """Its first claim and its first retry at another gateway, where it had them."""
    return [call for call in (_claim(stint), _retry(stint)) if call]


def _claim(stint: Stint) -> Call | None:
    return stint.claimed


def _retry(stint: Stint) -> Call | None:
    """The first at another gateway."""
    calls = (Call(each.gateway, _started_at_s(each)) for each in _chain(stint))
    return next((call for call in calls if call.gateway != stint.gateway), None)


def _seen_at_s(seen: Callable[[Stint], Call | None], stint: Stint) -> float:
    return call.at_s if (call := seen(stint)) else math.nan


def _moved_at_s(number: int, visit: Visit) -> float:
    return visit.moved[number].at_s if visit.moved[number:] else math.nan


def _each(measure: Callable[..., float], things: Sequence[object]) -> Floats:
    return np.fromiter(map(measure, things), np.float64, len(things))


def _chain(stint: Stint) -> list[Stint]:
    return [stint, *_chain(stint.retry)] if stint.retry else [stint]


def _last(stint: Stint) -> Stint:
    return _chain(stint)[-1]


def _started_at_s(stint: Stint) -> float:
    return stint.question.at_s


def _ended_at_s(stint: Stint) -> float:
    return _last(stint).ended_at_s


def _answer_tokens(stint: Stint) -> float:
    return sum(packet.size for each in _chain(stint) for packet in each.tokens)


def _first_at_s(visit: Visit) -> float:
    return visit.sent[0].at_s


def _second_at_s(visit: Visit) -> float:
    """The poll that holds the question, if the client asks at once."""
    due_s = _first_at_s(visit) + _PERIOD_S / 2
    return next((packet for packet in visit.sent if packet.at_s > due_s), visit.sent[0]).at_s


def _last_at_s(visit: Visit) -> float:
    return (visit.received or visit.sent)[-1].at_s


def _resent_at_s(visit: Visit) -> float:
    """The last message that might hold a question."""
    most = _largest(visit.sent).size
    return max(packet.at_s for packet in visit.sent if 2 * packet.size > most)


def _largest(packets: list[Packet]) -> Packet:
    return max(packets, key=lambda packet: packet.size)


def _log_total(packets: list[Packet]) -> float:
    return math.log1p(sum(packet.size for packet in packets))


def _pause_at_s(packets: list[Packet]) -> float:
    """When the first silence began that was longer than a poll would explain."""
    times_s = np.array([packet.at_s for packet in packets[2:]])  # past the start's own waits
    is_long = np.diff(times_s) > 1.5 * _PERIOD_S
    return times_s[is_long.argmax()] if is_long.any() else math.nan
