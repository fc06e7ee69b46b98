"""Choosing among a question's candidate crews."""

import math
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple

from blindpair.gateway.slots import Slots, Tenancy
from blindpair.protocol.crews import Crew, candidates
from blindpair.protocol.directory import Directory
from blindpair.protocol.question import Seat

START_S = 5.0
"""From an offer to the first token: a beat, a tick, the prefill, and a beat back."""

_HEADROOM = 1.25
"""A busy pair must have room for this much more than it has, since retries come unasked."""

Drawbacks = tuple[int, ...]  # the gravest first


class Option(NamedTuple):
    """A candidate that is able to work."""

    place: int
    crew: Crew
    tenancies: list[Tenancy]
    pace_s: float
    loaded_pace_s: float  # once it has a newcomer too
    has_suspect: bool
    lacks_judge: bool  # so that a cheater in it might go unconvicted

    @property
    def has_room(self) -> bool:
        return all(self.tenancies[seat].free(seat) > 0 for seat in Seat)

    def finishes(self, tokens: int, time_s: float) -> bool:
        return START_S + tokens * self.pace_s <= time_s

    def admits(self, tokens: int, time_s: float) -> bool:
        return self.has_room and START_S + tokens * self.loaded_pace_s <= time_s


def options(
    directory: Directory, slots: Slots, epoch: int, seed: bytes, now_s: float
) -> Iterator[Option]:
    roster = directory.rosters.get(epoch)
    for place, crew in enumerate(candidates(roster, seed) if roster else ()):
        tenancies = slots.tenancies(crew, now_s)
        if tenancies and directory.may_work(crew, epoch):
            load = 1 + math.ceil(_HEADROOM * tenancies[Seat.HOST_A].hosted)
            paces_s = slots.pace_s(crew), slots.loaded_pace_s(crew, load)
            lacks_judge = not all(map(directory.is_serving, crew.judges))
            yield Option(place, crew, tenancies, *paces_s, slots.has_suspect(crew), lacks_judge)


def for_newcomer(
    among: Iterable[Option], tokens: int, time_s: float, in_tick: Callable[[Crew], Drawbacks]
) -> Option | None:
    """Only within the leases, which leaves the volunteers' spare seats to retries."""
    fit = (each for each in among if each.admits(tokens, time_s))
    return _best(fit, lambda o: (o.has_suspect, o.lacks_judge, *in_tick(o.crew)))


def for_retry(
    among: Iterable[Option], tokens: int, time_s: float, tried: Collection[Crew]
) -> Option | None:
    """The best there is, since an accepted request is never turned away."""

    def drawbacks(option: Option) -> Drawbacks:
        return (
            any(option.crew.hosts == crew.hosts for crew in tried),
            not option.finishes(tokens, time_s),
            any(set(option.crew.members) & set(crew.members) for crew in tried),
            option.has_suspect,
            not option.has_room,
            option.lacks_judge,
        )

    return _best(among, drawbacks)


def _best(among: Iterable[Option], drawbacks: Callable[[Option], Drawbacks]) -> Option | None:
    """It looks no further than the first without any, since drawing a candidate is dear."""
    flawed = []
    for option in among:
        if not any(drawbacks(option)):
            return option
        flawed.append(option)
    return min(flawed, key=drawbacks, default=None)


def longest_answer(among: Iterable[Option], time_s: float) -> int | None:
    """What the fastest could finish, busy or not. `None` if nothing says that there is a limit."""
    pace_s = min((option.pace_s for option in among), default=0.0)
    return max(0, int((time_s - START_S) / pace_s)) if pace_s else None
