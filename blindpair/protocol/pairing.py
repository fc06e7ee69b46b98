"""Who hosts with whom, within one region.

Colluders can all be dialled, and so can pass for any class. Two that share a pair read all its
questions, so no class may be a place for them to meet. If every closed machine took an open one,
colluders who passed for punchable could be all that was left. So a scarce class gets no more seats
than it would by chance, within a small factor, even if that leaves machines without a partner.
"""

from collections.abc import Callable, Mapping

from blindpair.protocol.roster import Machine
from blindpair.protocol.routes import Reach, Spot

Pair = tuple[Machine, Machine]
Suit = Callable[[Machine, Machine], bool]

# How many times likelier than among equals two given machines are to be paired, at most. That holds
# across classes too: if two groups pass for one each, all of their couples span the two.
_LIKELIER = 2


def pair_up(shuffled: list[Machine], spots: Mapping[bytes, Spot], suit: Suit) -> list[Pair]:
    """Hidden machines take the open ones. Those left over pair within their own class."""
    opened, punchable, closed = ([m for m in shuffled if spots[m.key].reach is it] for it in Reach)
    first = _LIKELIER * len(opened) * len(closed) // len(shuffled)
    hidden = [*closed[:first], *punchable, *closed[first:]]
    pairs: list[Pair] = []
    left = [machine for machine in opened if not _take_partner(pairs, hidden, machine, suit)]
    most = _LIKELIER * len(punchable) ** 2 // len(shuffled)
    left += [machine for machine in hidden if spots[machine.key].reach is Reach.PUNCHABLE][:most]
    single: list[Machine] = []
    for machine in left:
        if not _take_partner(pairs, single, machine, suit):
            single.append(machine)
    for one, other in zip(single[::2], single[1::2], strict=False):
        _swap_in(pairs, one, other, suit)
    if len(single) % 2 and hidden and hidden[-1] not in left:
        _swap_in(pairs, single[-1], hidden[-1], suit)
    return pairs


def _take_partner(pairs: list[Pair], waiting: list[Machine], machine: Machine, suit: Suit) -> bool:
    if partner := next((other for other in waiting if suit(other, machine)), None):
        waiting.remove(partner)
        pairs.append((partner, machine))
    return partner is not None


def _swap_in(pairs: list[Pair], first: Machine, second: Machine, suit: Suit) -> None:
    """Two who may not meet split a pair between them, so that a small network wastes nobody."""
    for at, (a, b) in enumerate(pairs):
        if suit(a, first) and suit(second, b):
            pairs[at : at + 1] = [(a, first), (second, b)]
            return
