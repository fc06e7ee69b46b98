# T-answers-2: the ledger's gate takes tickets before they open, so a wrong or lying gateway gives a token more answers in 90 s than the table allows

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The ledger's gate takes tickets before they open, so a wrong or lying gateway gives a token more answers in 90 s than the table allows.

**Cause.** `tickets.follows` never looks at the opening times, and bounds a charge's date only from above.

**Fix.** The gate takes a ticket only once it has opened by the gate's own clock, and a charge only if it is dated within 30 s either way. A date that is 30 s early brings ticket 7 forward to 98 s, so the bound of 7 in 90 s holds.

**Tests.** `test_the_gate_alone_says_when_a_ticket_opens`, which replaces the expected failure and covers every number, and `test_a_gateway_whose_clock_is_wrong_charges_nobody`, on real replicas.

**Its script** now passes even in its control with one ticket saved, so it shows nothing. Once its changed client also marks its book as charged, it gets 7 answers in 75 s, where it got 11.

**Cost.** A gateway that is over 30 s slow charges nobody, as was so for a fast one. Its askers move to another.

**What remains.** One gate decides. A server that runs both a gateway and a replica, on one wrong clock, can still open tickets early.
