"""What an offer commits a gateway to: seats, and a hearing for one submission.

A ticket is taken only under its booking's name, so no poll that comes late charges someone who has
left. A relay can keep any poll, and send it again. So only a fragment that brings more of the input
prolongs an unused booking: a client sends its ticket only once all of those have arrived.

A token's signature stays good for weeks after it is spent. So each token has a few seconds of seats
in all, until a ticket of its is saved here. Its further offers hold none, and count on the spares.
"""

from collections import OrderedDict
from dataclasses import dataclass, field, replace
from random import Random

from blindpair.gateway.health import Volunteer, take_seats
from blindpair.protocol.config import Rules
from blindpair.protocol.envelopes import Seat, sealed_input_bytes
from blindpair.protocol.polls import BOOKING_BYTES, Ask, Fragment, Offer, Refusal
from blindpair.protocol.tickets import BEFORE_NEWCOMERS, NotNow

MAX_HOLDERS = 100_000  # whose use of seats is remembered
_SILENT_POLLS = 7  # A client bears five for a reply, and two questions may share its polls.
_HELD_POLLS = 15  # The longest prompt takes ten, if it has every other poll.
_LIFE_POLLS = 45  # or a relay could keep up one that is used, with old polls


@dataclass(eq=False, repr=False)
class Booking:
    ask: Ask  # the last that got an offer
    offer: Offer
    made_at_s: float
    heard_at_s: float
    seats_at: list[Volunteer] = field(default_factory=list)
    seated_at_s: float = 0.0
    input_bytes: int = 0  # the furthest that a fragment has reached since it was made
    manifest: bytes = b""  # of its submission
    refusal: NotNow | Refusal | None = None  # of that

    def takes(self, number: int) -> bool:
        """Anyone may ask as a retry, so such an offer must not let a charge in."""
        return not self.manifest and (number == self.ask.number or number in BEFORE_NEWCOMERS)


class Bookings:
    """One for each good token that has lately had an offer, and is still polling."""

    def __init__(self, random: Random, rules: Rules) -> None:
        self._random = random
        self.rules = rules
        self.by_holder: dict[bytes, Booking] = {}
        self.seated = 0  # how many of them hold seats
        self._held_s: OrderedDict[bytes, float] = OrderedDict()  # by holder, oldest first

    @property
    def patience_s(self) -> float:
        return _SILENT_POLLS * self._poll_s

    @property
    def _poll_s(self) -> float:
        """Quicker polls make no path shorter."""
        return max(1.0, self.rules.poll_period_s)

    def hear(self, holder: bytes, now_s: float, fragment: Fragment | None) -> None:
        if not ((booking := self.by_holder.get(holder)) and self._review(holder, now_s)):
            return
        # It may be of an earlier input, or of a longer question that was refused.
        end = fragment.offset + len(fragment.data) if fragment else 0
        is_news = booking.input_bytes < end <= sealed_input_bytes(booking.ask.job)
        if is_news:
            booking.input_bytes = end
        if is_news or booking.manifest:
            booking.heard_at_s = now_s

    def review(self, now_s: float) -> None:
        for holder in list(self.by_holder):
            self._review(holder, now_s)

    def standing_offer(self, holder: bytes, ask: Ask) -> Offer | None:
        booking = self.by_holder.get(holder)
        return booking.offer if booking and booking.seats_at and booking.ask == ask else None

    def make(
        self,
        holder: bytes,
        ask: Ask,
        members: list[Volunteer],
        signature: bytes | None,
        now_s: float,
    ) -> Offer:
        """Its seats must be free. An unused booking keeps its name, which may be on its way."""
        earlier = self.by_holder.get(holder)
        unused = earlier if earlier and not earlier.manifest else None
        name = unused.offer.booking if unused else self._random.randbytes(BOOKING_BYTES)
        a, b, c, d = (member.heartbeat.nonce for member in members)
        offer = Offer((a, b, c, d), name, signature)
        fresh = Booking(ask, offer, now_s, now_s)
        self.by_holder[holder] = replace(unused, ask=ask, offer=offer) if unused else fresh
        return offer

    def hold_seats(self, holder: bytes, members: list[Volunteer], now_s: float) -> None:
        booking = self.by_holder[holder]
        if self._may_hold_s(holder) > 0:
            booking.seats_at, booking.seated_at_s = members, now_s
            self.seated += 1
            take_seats(members, booking.offer.booking, booking.ask.job, booking.ask.model)

    def free_seats(self, holder: bytes, now_s: float) -> None:
        booking = self.by_holder.get(holder)
        if not (booking and booking.seats_at):
            return
        for seat in Seat:
            booking.seats_at[seat].seated(seat).pop(booking.offer.booking)
        booking.seats_at = []
        self.seated -= 1
        self._held_s[holder] = self._held_s.pop(holder, 0.0) + now_s - booking.seated_at_s
        if len(self._held_s) > MAX_HOLDERS:
            self._held_s.popitem(last=False)

    def note_saved(self, holder: bytes, now_s: float) -> None:
        self.free_seats(holder, now_s)
        self.by_holder.pop(holder, None)
        self._held_s.pop(holder, None)

    def _may_hold_s(self, holder: bytes) -> float:
        return _HELD_POLLS * self._poll_s - self._held_s.get(holder, 0.0)

    def _review(self, holder: bytes, now_s: float) -> bool:
        """Returns whether the booking lasts."""
        booking = self.by_holder[holder]
        is_heard = now_s - booking.heard_at_s <= self.patience_s
        lasts = is_heard and now_s - booking.made_at_s <= _LIFE_POLLS * self._poll_s
        if not lasts or now_s - booking.seated_at_s > self._may_hold_s(holder):
            self.free_seats(holder, now_s)
        if not lasts:
            del self.by_holder[holder]
        return lasts
