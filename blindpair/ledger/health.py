"""What the seats' standings show between them, though any two may lie.

A seat's own word can only count against it. Another's counts only if more say so than may lie.
"""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import TypeVar

from msgspec.structs import replace

from blindpair.ledger.succession import Checkpoint
from blindpair.ledger.wire import Standing, State
from blindpair.protocol.receipts import quorum

K = TypeVar("K")

BOOKS_DIFFER = (
    "No checkpoint or backup can be made. Every seat must run the same release. Then, at one seat "
    "after another, stop it, delete ledger/disk/books, and start it"
)
MOST_CLOCK_ERROR_S = 20  # The ledger takes a date that is 30 s off.


def witnessed(seen: Iterable[State], seats: int) -> State | None:
    """A seat's fault, from what each of the others has seen to be wrong with it."""
    most_faulty, faults = seats - quorum(seats), list(seen)
    if len(faults) <= most_faulty:
        return None
    return State.UNHEARD if faults.count(State.AWAY) > most_faulty else State.LAGGING


def judged(standings: Mapping[bytes, Standing | None]) -> list[Standing | None]:
    """Those of all the seats, by their keys, with the states that the others bear out."""

    def corrected(key: bytes, own: Standing) -> Standing:
        seen = (it.faults[key] for it in standings.values() if it and key in it.faults)
        fault = witnessed(seen, len(standings))
        is_silent_on_it = own.state in (State.SERVING, State.NO_QUORUM)
        return replace(own, state=fault) if fault and is_silent_on_it else own

    return [own and corrected(key, own) for key, own in standings.items()]


def rival_books(standings: Mapping[K, Standing | None], seats: int) -> list[list[K]]:
    """The seats that agree with each other, if so many differ that no quorum can sign."""
    camps = defaultdict[int, dict[Checkpoint, list[K]]](dict)
    for name, it in standings.items():
        for signed in it.checkpoints[1:] if it else ():
            camps[signed.height].setdefault(signed.checkpoint, []).append(name)
    for at_one_height in camps.values():
        found = sorted(at_one_height.values(), key=len)
        if sum(map(len, found[:-1])) > seats - quorum(seats):
            return found
    return []


def clock_s(standings: Iterable[Standing | None], seats: int) -> int | None:
    """The ledger's. It lies between two honest seats' clocks, or else is not known."""
    clocks = [each.clock_s for each in standings if each]
    return statistics.median_low(clocks) if len(clocks) > 2 * (seats - quorum(seats)) else None
