"""Every state of a small model of catching up: seven seats, one block, and disks that go bad.

Seats precommit the block one by one, and a signature lasts though its signer forgets. Once a
quorum's exist, the block may have been confirmed. Then no quorum may ever serve without it. And a
seat that starts afterwards must not catch up without it, unless disks go bad one after another.
"""

from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

SEATS, QUORUM = 7, 5


@dataclass(frozen=True)
class Model:
    liars: int = 0
    bad_disks: int = 2
    heals: str = "never"  # or, to let another go bad: "with the block", "by catching up"
    can_rewind: bool = True
    only_once_confirmed: bool = False  # Disks go bad only then.
    others: int = QUORUM - 1
    believes_empty_disks: bool = False
    believes_replays: bool = False


class Seat(NamedTuple):
    signed: bool = False
    holds: bool = False
    is_whole: bool = True
    is_bad: bool = False
    is_serving: bool = True
    began_confirmed: bool = False
    # The others that have been whole and without the block at some moment since its start. Each
    # may have said so then, in a status that arrives at any later time.
    deniers: frozenset[int] = frozenset()


def _is_confirmed(model, seats):
    return sum(it.signed for it in seats) + model.liars >= QUORUM


def _moves(model, seats):
    is_confirmed = _is_confirmed(model, seats)
    for at, it in enumerate(seats):
        stays_bad = it.is_bad and model.heals == "never"
        started = Seat(it.signed, False, it.is_whole, it.is_bad, False, is_confirmed)
        if it.is_serving and not it.holds:
            yield at, "precommits", Seat(signed=True, holds=True, is_bad=stays_bad)
            if all(other.is_serving or other.is_bad for other in seats):
                yield at, "restarts", started
        is_allowed = it.is_bad or sum(other.is_bad for other in seats) < model.bad_disks
        if is_allowed and (is_confirmed or not model.only_once_confirmed):
            yield at, "is wiped", started._replace(is_whole=False, is_bad=True)
            if model.can_rewind:
                yield at, "is rewound", started._replace(is_whole=True, is_bad=True)
        if not it.is_serving:
            if any(other.holds for other in seats) or is_confirmed:
                yield at, "catches up with the block", Seat(it.signed, holds=True, is_bad=stays_bad)
            if len(it.deniers) + model.liars >= model.others:
                is_bad = stays_bad or (it.signed and model.heals == "with the block")
                caught_up = Seat(it.signed, is_bad=is_bad, began_confirmed=it.began_confirmed)
                yield at, "catches up without it", caught_up


def _settled(model, seats):
    """With new denials noted, and in an order that makes most symmetric states one."""
    denying = {
        at
        for at, it in enumerate(seats)
        if model.believes_replays or (not it.holds and (it.is_whole or model.believes_empty_disks))
    }
    for at, it in enumerate(seats):
        if not it.is_serving:
            deniers = it.deniers | (denying - {at})
            is_enough = len(deniers) + model.liars >= model.others  # Then it matters not who.
            seats[at] = it._replace(deniers=frozenset(range(len(seats))) if is_enough else deniers)

    def rank(at):
        return seats[at][:-1], len(seats[at].deniers), sum(at in it.deniers for it in seats)

    order = sorted(range(len(seats)), key=rank)
    return tuple(
        seats[at]._replace(deniers=frozenset(map(order.index, seats[at].deniers))) for at in order
    )


def explore(model):
    """How many states it saw, and the shortest way to a broken promise if there is one."""
    first = (Seat(),) * (SEATS - model.liars)
    ways, waiting = {first: ()}, deque([first])
    while waiting:
        seats = waiting.popleft()
        stale = [it for it in seats if it.is_serving and not it.holds]
        is_outvoted = _is_confirmed(model, seats) and len(stale) + model.liars >= QUORUM
        if is_outvoted or (model.heals == "never" and any(it.began_confirmed for it in stale)):
            return len(ways), ways[seats]
        for at, move, seat in _moves(model, seats):
            after = _settled(model, [*seats[:at], seat, *seats[at + 1 :]])
            if after not in ways:
                ways[after] = (*ways[seats], move)
                waiting.append(after)
    return len(ways), None
