# N-tickets-3: a relay could have a ticket charged 45 s after its asker had left

**Found by** an independent test of 0.6.0 before its release, as a lead.

**How it showed.** A relay kept an ask and the submission. It sent the ask every 5 s, and the submission 30 s after the asker had gone. That was charged. It was a late charge, and no second one: the question had been accepted, and kept its token.

**Cause.** Any poll prolonged a booking.

**Fix.** An ask does not, until the booking is used. If its offers are lost for 7 s, a client gets a new one.

**Test.** `test_nor_if_it_keeps_the_booking_up_with_kept_asks`, in `tests/gateway/test_offers.py`, fails without it.

**Cost.** A client that first hears an offer in its last second is told that it is stale, and asks again.

**What remains.** The fragments that a prompt of over 1,024 bytes sends after its offer must prolong it, so a relay can still dole those out. A kept poll looks like a slow one.
