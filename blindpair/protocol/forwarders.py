"""Who carries the streams of the dealers that cannot reach a host. It follows from the draw.

A forwarder sends those bytes over its own line, so each gets as few as can be, and never many.
"""

import heapq
from collections import Counter
from collections.abc import Mapping, Sequence
from statistics import median_low

from blindpair.base.hashing import digest
from blindpair.protocol.assignment import MEMBERS
from blindpair.protocol.draw import Places, spots_of
from blindpair.protocol.roster import Machine
from blindpair.protocol.routes import CLOSED, Reach, Spot

MOST_STREAMS = 2
"""A forwarder carries at most as much as so many hosts are dealt. Beyond that a host gets none, and
takes only the dealers that can reach it."""

SPARES = 2


def name_forwarders(
    machines: Sequence[Machine], randomness: bytes, places: Places, outside: Mapping[bytes, str]
) -> tuple[tuple[int, tuple[int, ...]], ...]:
    """For the listing: each host that needs a forwarder, with its own and then its spares."""
    pairs, dealers = places
    seated = {*dealers, *(host for pair in pairs for host in pair)}
    groups = {at: machines[at].group for at in seated}
    if len(set(groups.values())) <= MEMBERS:  # Then every forwarder would be of a member's group.
        return ()
    spots = [*spots_of(machines, outside).values()]
    dealers_at = Counter(spots[at] for at in dealers)
    hidden = sum(not machines[at].address for at in dealers)
    related = {host: {groups[at] for at in pair} for pair in pairs for host in pair}
    needs = {host: _cut_off(spots[host], dealers_at, hidden) for host in related}
    # The neediest come first. With no forwarder, most of their dealers might be colluders.
    named = {at: list[int]() for at in sorted(needs, key=lambda at: -needs[at]) if needs[at]}
    able = _able_to_forward(machines, seated)
    for turn in range(1 + SPARES):
        queue = sorted(
            (0, digest("forwarder", randomness, bytes([turn]), machines[at].key), at) for at in able
        )
        for host, its in named.items():
            passed_over = []
            while queue and queue[0][0] + needs[host] <= MOST_STREAMS * len(dealers):
                load, lot, at = entry = heapq.heappop(queue)
                if at not in its and groups[at] not in related[host]:
                    its.append(at)
                    heapq.heappush(queue, (load + needs[host], lot, at))
                    break
                passed_over.append(entry)
            for entry in passed_over:
                heapq.heappush(queue, entry)
        named = {host: its for host, its in named.items() if its}
    return tuple((host, tuple(its)) for host, its in sorted(named.items()))


def _able_to_forward(machines: Sequence[Machine], seated: set[int]) -> list[int]:
    """One that lends far less than most would starve the hosts that it was named for."""
    usual = median_low([machines[at].capacity for at in seated])
    return [at for at in seated if machines[at].address and 2 * machines[at].capacity >= usual]


def _cut_off(host: Spot, dealers_at: Counter[Spot], hidden: int) -> int:
    """How many dealers cannot reach it. Asking `route` of each would take the square of them."""
    if host.reach is Reach.PUNCHABLE:
        return dealers_at[CLOSED] + (max(0, dealers_at[host] - 1) if host.shared_ip else 0)
    return hidden if host == CLOSED else 0
