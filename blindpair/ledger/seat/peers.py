"""Links to the other seats, and what each last said, and what we have seen of each.

Each seat dials each other, and speaks and asks on that link. So a large reply delays no vote.
"""

import statistics
import time
from collections.abc import Callable

from msgspec.structs import replace

from blindpair.ledger.agreement.messages import MAX_SEATS
from blindpair.ledger.dialling import Dialler, Diallers
from blindpair.ledger.health import witnessed
from blindpair.ledger.seat.guests import MOST_FRAME_BYTES, Guest
from blindpair.ledger.seat.pulse import Pulse
from blindpair.ledger.succession import Signed, Succession
from blindpair.ledger.wire import Standing, State
from blindpair.net.links import Links

_NEAR_S = 2.0
_AWAY_AFTER_S = 5.0
_LAGGING_AFTER_S = 20.0
_MOST_BEHIND = 2  # blocks, before chores wait


class Peers:
    def __init__(
        self, links: Links, succession: Succession, on_open: Callable[[Dialler], None]
    ) -> None:
        self.succession, self.news, self._me = succession, Pulse(), links.signer.public
        self._diallers = Diallers(links, on_open, MOST_FRAME_BYTES)
        self.diallers = self._diallers.by_key
        self.guests: dict[bytes, Guest] = {}  # Only these keys may link to us as seats.
        self.standings: dict[bytes, Standing] = {}  # with only the sound signatures
        self._heard_s: dict[bytes, float] = {}
        self._ahead_s: dict[bytes, float] = {}  # of our clock
        self._due: dict[bytes, tuple[int, float]] = {}  # our books' height, and when they had it
        self._moved: dict[bytes, tuple[int, float]] = {}  # its books' greatest height, since when
        self._faults: dict[bytes, tuple[State, float]] = {}  # that each sees in us, and since when
        self.leavers = Guest(most_links=MAX_SEATS, most_open=MAX_SEATS)  # who may not know yet
        self._began_s = time.monotonic()
        self.follow()

    def follow(self) -> None:
        """Call it when the seats have changed."""
        self._diallers.follow(self.succession.seats.members)
        self.leavers.dismiss()
        for key in self.guests.keys() - self.diallers.keys():
            self.guests.pop(key).dismiss()
            self.standings.pop(key, None)
        for key in self.diallers.keys() - self.guests.keys():
            self.guests[key] = Guest(most_links=1, most_open=8)

    def close(self) -> None:
        self._diallers.follow(())
        self.leavers.dismiss()
        while self.guests:
            self.guests.popitem()[1].dismiss()

    def tell(self, message: object, seats: tuple[bytes, ...] | None = None) -> None:
        for key, dialler in self.diallers.items():
            if seats is None or key in seats:
                dialler.tell(message)

    def hear(self, seat: bytes, standing: Standing, applied: int) -> None:
        """`applied` is the height of our own books."""
        if seat not in self.guests:
            return
        is_level = standing.applied >= self._due.get(seat, (0, 0))[0]
        if is_level or not {standing.state, self.state_of(seat)} <= {State.SERVING, State.LAGGING}:
            self._due[seat] = applied, time.monotonic()
        if standing.applied > self._moved.get(seat, (-1, 0))[0]:
            self._moved[seat] = standing.applied, time.monotonic()
        if (fault := standing.faults.get(self._me)) is None:
            self._faults.pop(seat, None)
        elif seat not in self._faults or self._faults[seat][0] is not fault:
            self._faults[seat] = fault, time.monotonic()
        sound = tuple(map(self.succession.sift, standing.checkpoints))
        self.standings[seat] = replace(standing, checkpoints=sound)
        self._heard_s[seat], self._ahead_s[seat] = time.monotonic(), standing.clock_s - time.time()
        self.news.beat()

    def state_of(self, seat: bytes) -> State:
        is_heard = seat in self.standings and time.monotonic() < self._heard_s[seat] + _AWAY_AFTER_S
        return self.standings[seat].state if is_heard else State.AWAY

    def faults(self) -> dict[bytes, State]:
        """Those that we can see without taking a seat's word for it."""
        found, since_s = {}, time.monotonic() - _LAGGING_AFTER_S
        for seat in self.guests:
            if self.state_of(seat) is State.AWAY:
                found[seat] = State.AWAY
            elif self._due[seat][1] < since_s:
                found[seat] = State.LAGGING
        return found if time.monotonic() > self._began_s + _AWAY_AFTER_S else {}

    def own_fault(self) -> State | None:
        """What the others have seen for some time, so that it is not from before our start."""
        since_s, heard = time.monotonic() - _AWAY_AFTER_S, self._heard()
        seen = (it for seat, (it, at_s) in self._faults.items() if seat in heard and at_s < since_s)
        return witnessed(seen, len(self.succession.keys))

    def is_any_behind(self, height: int) -> bool:
        """Any two may be lost, so a quorum is safe only if the books of all keep up. Books that
        stand still gain nothing by a wait, and are one of the two."""
        states = State.SERVING, State.REFILLING, State.CATCHING_UP, State.LAGGING
        since_s = time.monotonic() - _LAGGING_AFTER_S
        moving = (it for seat, it in self._heard().items() if self._moved[seat][1] > since_s)
        return any(it.applied + _MOST_BEHIND < height for it in moving if it.state in states)

    def _heard(self) -> dict[bytes, Standing]:
        return {
            seat: it for seat, it in self.standings.items() if self.state_of(seat) is not State.AWAY
        }

    def voters(self) -> set[bytes]:
        """By their own word, and with us."""
        states = State.SERVING, State.NO_QUORUM, State.LAGGING
        return {self._me, *(seat for seat in self.guests if self.state_of(seat) in states)}

    def heights(self) -> list[int]:
        """Those that an honest seat has reached."""
        claimed = sorted((each.height for each in self.standings.values()), reverse=True)
        return claimed[self.succession.most_faulty :]

    def checkpoints(self) -> list[Signed]:
        return [each for it in self.standings.values() for each in it.checkpoints]

    def clock_s(self) -> float:
        """The median of all the seats' clocks, so that two wrong ones stop nothing. The others
        tell theirs in whole seconds, so ours stands if it is near."""
        ahead_s = (self._ahead_s.get(key, 0.0) for key in self.succession.keys)
        error_s = statistics.median_low(ahead_s)
        return time.time() + (error_s if abs(error_s) > _NEAR_S else 0.0)
