"""Says whether a seat serves, and why not: in its log, its metrics and a file in its folder."""

from collections.abc import Mapping
from pathlib import Path

import msgspec
from prometheus_client import Gauge

from blindpair.ledger.health import BOOKS_DIFFER
from blindpair.ledger.wire import Standing, State
from blindpair.net.folder import write_if_room
from blindpair.net.logs import Event, log
from blindpair.net.member import STATUS_FILE

_SERVES = Gauge("blindpair_ledger_serves", "1 if this seat serves")
_SERVING = Gauge("blindpair_ledger_seats_serving", "Seats that say that they serve, with this one")
_DIFFER = Gauge("blindpair_ledger_books_differ", "1 if no quorum have the same books")


class SeatChanged(Event):
    state: State
    why: str
    seats: tuple[State, ...]  # in their order, by their own word


class BooksDiffer(Event):
    advice: str


class Status(msgspec.Struct, frozen=True):
    """As JSON. It is stale once the seat has died, or while its disk is full."""

    state: str
    why: str
    height: int
    checkpoint_height: int  # of the last that a quorum signed
    seats: dict[str, str]  # each one's state, by its address


def read_status(folder: Path) -> Status | None:
    try:
        return msgspec.json.decode((folder / STATUS_FILE).read_bytes(), type=Status)
    except (OSError, msgspec.DecodeError):
        return None


class Reporter:
    def __init__(self, folder: Path) -> None:
        self._file = folder / STATUS_FILE
        self._logged: SeatChanged | None = None
        self._written: Status | None = None
        self._did_books_differ = False

    def report(self, ours: Standing, seats: Mapping[str, State], do_books_differ: bool) -> None:
        """It may wait for the disk."""
        if do_books_differ and not self._did_books_differ:
            log(BooksDiffer(BOOKS_DIFFER))
        self._did_books_differ = do_books_differ
        _DIFFER.set(do_books_differ)
        _SERVES.set(ours.state is State.SERVING)
        _SERVING.set([*seats.values()].count(State.SERVING))
        if (event := SeatChanged(ours.state, ours.state.value, (*seats.values(),))) != self._logged:
            log(event)
        names = {address: state.name.lower() for address, state in seats.items()}
        certified = ours.checkpoints[0].height if ours.checkpoints else 0
        status = Status(ours.state.name.lower(), ours.state.value, ours.height, certified, names)
        if status != self._written or not self._file.exists():
            write_if_room(self._file, msgspec.json.encode(status), durable=False)
        self._logged, self._written = event, status
