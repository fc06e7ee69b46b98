# N-tickets-3: a relay could have a ticket charged 45 s after its asker had left

**Status: fixed.**

**Found by** an independent test of 0.6.0 before its release, as a lead.

**How it showed.** A relay kept an ask and the submission. It sent the ask every 5 s, and the submission 30 s after the asker had gone. That was charged. It was a late charge, and no second one: the question had been accepted, and kept its token.

**Cause.** Any poll prolonged a booking.

**Fix.** An ask does not, until the booking is used. If its offers are lost for 7 s, a client gets a new one.

**Test.** `test_nor_if_it_keeps_the_booking_up_with_kept_asks`, in `tests/gateway/test_offers.py`, fails without it.

**Cost.** A client that first hears an offer in its last second is told that it is stale, and asks again.

**What remains.** The fragments that a prompt of over 1,024 bytes sends after its offer must prolong it, so a relay can still dole those out. A kept poll looks like a slow one.

**Fixed in 0.7.0.** "A kept poll looks like a slow one" was wrong. A client sends its ticket only when the gateway has said that it holds the fragments. So a relay that has the ticket has only fragments that bring nothing new. Now only a fragment that reaches further than any before prolongs an unused booking.

That also ends a second way, which nobody had reported: the submission of an earlier booking prolonged the next one. `test_nor_with_the_fragments_of_a_long_prompt` and `test_nor_with_the_polls_of_an_earlier_booking` show both.

**Cost.** A client whose fragments make no progress for 7 s is told that its offer is stale, and asks again. A ticket that has reached the gateway in time is another matter: it is charged at the next batch, or for as long as its polls go on through an outage.
