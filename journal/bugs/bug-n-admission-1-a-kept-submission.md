# N-admission-1: a kept submission displaced the token's next question (partly fixed)

**Status: fixed.**

**Found by** an independent review of O7's fix.

**Showed.** In a rehearsal, by an independent review of [O7's fix](bug-o7-an-ask-that-nobody-accepted.md). A relay kept a submission, which was then barred, and its question refused. The token went on to another question. The relay delivered its copy, and that answer had to start again.

**Cause.** The next question counts its attempts from 1, so the copy can outnumber them. The ledger refuses it, but a gateway withdraws the token's earlier attempt before it asks the ledger.

**Fix.** A gateway refuses a retry of another series while the token has an attempt there that is unfinished or unfetched. These are the copies that a relay can gather by driving a client between gateways.

**Tried.** The same rule for every submission closed the hole. But it also held off a token that is spent twice at once, which a cheater can get round by naming no series.
Two tests of reused tokens then failed, and a third no longer reached its attack. The simulator and the trials reuse tokens in the same way, so their checks might have passed for no reason.

**What remains.** A copy that was no retry, and not its question's first submission. Each costs one retry, and one of the token's eight attempts. It must come within two minutes, while its nonces are good, and to the gateway that it was made for.

**Tests.** `test_nor_can_a_retry_of_the_first_that_a_relay_has_kept` in `tests/gateway/test_acceptance.py`, and the next, which is an expected failure.

**Cost.** None.

**A second independent review** looked, on paper, for an honest retry that this refuses. A relay's copy that is queued first can hold one up until the ledger has refused that copy. It found no other.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
