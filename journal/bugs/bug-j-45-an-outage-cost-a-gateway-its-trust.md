# J-45: an outage of the ledger cost an honest gateway its members' trust

**Status: fixed.**

**Found by** reading, when [work on trust](../decisions/working-on-trust.md) was built.

**How it showed.** A member that waits 8 s for a receipt gives up, and counts that time as its gateway's debt. Four such requests took 40 minutes to forgive, and for so long that member began nothing before its receipt.

**Cause.** Only time paid a debt off, so a gateway whose ledger had been silent was treated like one that never pays.

**Fix.** In `volunteer/trust.py`, a sound receipt that comes late takes back the debt of its own request. And each paid start takes off 1 s, which covers the tickets that were never saved because their askers had left. Nothing can be saved up.

**Cost.** A gateway that never pays still gets 1% of one seat. One that does pay can now also waste 1 s of a member's work for each paid start, or 8 s for a ticket that it spends on that. It gets no output from either.

**Tests.** `test_receipts_that_an_outage_held_up_pay_off_its_debt` and `test_each_paid_start_makes_up_for_a_cancelled_one_but_earns_no_credit`, in `tests/volunteer/test_trust.py`. There was no script.
