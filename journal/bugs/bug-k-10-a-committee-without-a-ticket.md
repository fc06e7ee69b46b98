# K-10: a lying gateway can run a committee and write no ticket, so that it goes unpaid

**Status: fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** A lying gateway can run a committee and write no ticket, so that it goes unpaid.

**Cause.** Members do not check that the ticket was saved.

**Fix.** Seven seats now sign a receipt, and no output leaves a member without it: see [working on trust](../decisions/working-on-trust.md). A liar can still waste about 1% of one seat.

**Why it stayed open.** Showing members the ticket proves only that the asker signed it. They would need the signatures of a majority of replicas, since a gateway's group may run one, and replicas sign nothing for them. That is [L3's cure](../decisions/signed-rows.md).

**Tried and failed:** [a witness for tickets](../decisions/a-witness-for-tickets.md). Each member hands its ticket to another group's gateway, which writes it if it is missing. On real processes that paid all 900 tokens that the plain lie had withheld. But a spent token still bought 900 for nothing, and a lying witness more than doubled the time of others' answers. When members waited for the witness, no work was unpaid, but a lying one failed the ask.

**Tests.** `tests/volunteer/test_trust.py`.
