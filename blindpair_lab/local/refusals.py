"""Why a gateway made no offer, counted by the lab inside it. A client hears only a few reasons."""

import functools
from collections import Counter

import msgspec

from blindpair.gateway.core import Core
from blindpair.gateway.stragglers import Stragglers
from blindpair.protocol.polls import Reason, Refusal
from blindpair_lab import clock
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.taps import after

_NOTE = "refusals"


class Refused(msgspec.Struct, array_like=True, gc=False):
    """So many polls, in one second. An ask may have several, and still be accepted."""

    at: float
    cause: str
    polls: int


def read(notes: Notes, origin_unix_s: float) -> list[Refused]:
    """A line that is half written, or cut by a crash, is left out."""
    whole = (line for line in notes.lines(_NOTE) if line.count("[") == line.count("]") == 1)
    found = map(msgspec.json.Decoder(Refused).decode, whole)
    return [Refused(round(it.at - origin_unix_s), it.cause, it.polls) for it in found]


class _Tally:
    def __init__(self, notes: Notes) -> None:
        self._notes, self._second, self._counts = notes, 0, Counter[str]()

    def add(self, cause: str, *_: object) -> None:
        self._counts[cause] += 1

    def ticked(self, *_: object) -> None:
        if (second := int(clock.unix_s())) != self._second:
            for cause, polls in self._counts.items():
                self._notes.append(_NOTE, msgspec.json.encode([second, cause, polls]).decode())
            self._second, self._counts = second, Counter()

    def vetted(self, core: Core, *others: object) -> None:
        if isinstance(refusal := others[-1], Refusal):
            self.add(_cause(core, refusal))

    def judged(self, *call: object) -> None:
        if call[-1]:
            self.add("A slow pair was passed over")


def _cause(core: Core, refusal: Refusal) -> str:
    match refusal.reason:
        case Reason.UNAVAILABLE if not core.congestion.has_room:
            return "The hosts' windows are full"
        case Reason.UNAVAILABLE:
            return "The committee has no room" if refusal.retry_after_s else "A member is away"
        case Reason.STALE if core.writer.lacks_ledger or core.writer.is_overdue:
            return "The ledger is overdue"
        case Reason.BUSY if core.queue.is_jammed:
            return "Retries are waiting"
        case Reason.BUSY if not core.writer.has_room(core.queue.arrived):
            return "The ledger has no time"
    return refusal.reason.name.capitalize().replace("_", " ")


def count_refusals(notes: Notes) -> None:
    tally = _Tally(notes)
    after(Core, "turn_away", functools.partial(tally.add, "Its own process has no time"))
    after(Core, "_vet", tally.vetted)
    after(Stragglers, "passes", tally.judged)
    after(Core, "tick", tally.ticked)
