"""What faults cost in time: how long an answer stood still."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import zip_longest

from blindpair_lab.trial.history import Blow, History, Record

_ON_THE_WAY_S = 0.25  # for a reply that had left its gateway


def added_s_by_fault(history: History) -> dict[str, list[float]]:
    """For each answer that lost a host or its gateway in its middle, by what was done to it."""
    keys_by_name = {volunteer.name: volunteer.keys for volunteer in history.volunteers}
    added_s: dict[str, list[float]] = defaultdict(list)
    for blow in (
        blow
        for blow in history.blows
        if blow.fault.do not in ("cheat", "collude", "join", "starve")
    ):
        keys = blow.keys.union(*(keys_by_name.get(name, ()) for name in blow.victims))
        lost = "gateway" if blow.fault.role == "gateway" else "host"
        for record in history.records:
            added_s[f"{blow.fault.do} {lost}"] += _added_s(record, blow, keys)
    return {fault: times_s for fault, times_s in added_s.items() if times_s}


def _added_s(record: Record, blow: Blow, victims: frozenset[str]) -> Iterator[float]:
    """The wait across the change of attempt or of gateway, less its tokens' usual time."""
    for lost, following in zip_longest(record.attempts, record.attempts[1:]):
        until_at = following.at if following else math.inf
        is_hit = lost.at <= blow.at < until_at and victims & {*lost.hosts, lost.gateway}
        if lost.gateway in victims and not following:  # It was adopted.
            until_at = blow.at + _ON_THE_WAY_S
        before = [piece for piece in record.pieces if piece.at <= until_at]
        after = record.pieces[len(before) :]
        if is_hit and before and after:
            gap_s = after[0].at - before[-1].at
            rest_s = record.pieces[-1].at - record.pieces[0].at - gap_s
            rest = len(record.text) - len(record.pieces[0].text) - len(after[0].text)
            yield gap_s - (len(after[0].text) * rest_s / rest if rest else 0)
