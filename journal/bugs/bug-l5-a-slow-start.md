# L5: a ledger that took over a minute to load never returned after a power cut

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** With a pause of 70 s standing for the loading, the two planned replicas were restarted every 60 s, for ever.

**Cause.** The third supervisor gives a plan 60 s, and then draws a new ticket, for which the other two stop.

**Fix.** Each time that a supervisor gives up on an agreed plan, its patience doubles, until it has committed again. The rules of recovery do not change.
We did not wait for as long as etcd is loading, because it answers no status until it has a majority, and a plan that is really stuck must still end.

**Test.** `test_a_ledger_that_takes_over_a_minute_to_load_returns_after_a_power_cut`, in `tests/bugs/ledger/test_recovery_gaps.py`.

**Cost.** The tries that are cut short are wasted, so such a ledger takes about three times as long as it needs to load.
With three million tokens on overloaded cores, tries of 60, 120 and 240 s were cut short. The fourth loaded in 160 s, and served 617 s after the power cut.

**An independent review** read the fix, and found no hole.
