"""Links to the other seats, and what each last said of itself.

Each seat dials each other, and speaks and asks on that link. So a large reply delays no vote.
"""

import statistics
import time
from collections.abc import Callable

from msgspec.structs import replace

from blindpair.ledger.dialling import Dialler, Diallers
from blindpair.ledger.seat.guests import MOST_FRAME_BYTES, Guest
from blindpair.ledger.seat.pulse import Pulse
from blindpair.ledger.succession import Signed, Succession
from blindpair.ledger.wire import Standing, State
from blindpair.net.links import Links

_NEAR_S = 2.0
_AWAY_AFTER_S = 5.0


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
        self.follow()

    def follow(self) -> None:
        """Call it when the seats have changed."""
        self._diallers.follow(self.succession.seats.members)
        for key in self.guests.keys() - self.diallers.keys():
            self.guests.pop(key).dismiss()
            self.standings.pop(key, None)
        for key in self.diallers.keys() - self.guests.keys():
            self.guests[key] = Guest(most_links=1, most_open=8)

    def close(self) -> None:
        self._diallers.follow(())
        while self.guests:
            self.guests.popitem()[1].dismiss()

    def tell(self, message: object, seats: tuple[bytes, ...] | None = None) -> None:
        for key, dialler in self.diallers.items():
            if seats is None or key in seats:
                dialler.tell(message)

    def hear(self, seat: bytes, standing: Standing) -> None:
        if seat not in self.guests:
            return
        sound = tuple(map(self.succession.sift, standing.checkpoints))
        self.standings[seat] = replace(standing, checkpoints=sound)
        self._heard_s[seat], self._ahead_s[seat] = time.monotonic(), standing.clock_s - time.time()
        self.news.beat()

    def state_of(self, seat: bytes) -> State:
        is_heard = seat in self.standings and time.monotonic() < self._heard_s[seat] + _AWAY_AFTER_S
        return self.standings[seat].state if is_heard else State.AWAY

    def voters(self) -> set[bytes]:
        """By their own word, and with us."""
        states = State.SERVING, State.NO_QUORUM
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
