# T-answers-10: a gateway with a slow clock refuses tickets that have opened

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A gateway with a slow clock refuses tickets that have opened.

**Cause.** It takes another gateway's date from its own clock.

**Fix.** A gateway sends the next ticket whatever its clock says, and the gate decides whether it has opened (`tickets.propose`).

**Tests.** `test_a_gateway_with_a_slow_clock_takes_a_ticket_that_has_opened`, which was expected to fail, and `test_the_gate_alone_says_when_a_ticket_opens`.
