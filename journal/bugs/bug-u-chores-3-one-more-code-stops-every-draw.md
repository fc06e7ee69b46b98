# U-chores-3: with 120,000 codes, one more stopped every draw

**Status: fixed, but for a gap.**

**Found by** an independent test of 17015747, on busy cores.

**How it showed.** With no fault, one `office codes` made every draw fail for the remaining 150 s of the run.

**Cause.** The fix of [T-ledger-12](bug-t-ledger-12-a-new-code-holds-up-draws.md). An issuer asks for the codes that have changed, and etcd loads them all to filter them, at the gate and at each witness. After a second the call went to further replicas too. After five it failed, and the issuer repeated it for ever.

**Fix.** The issuer cuts the range at every 4,000th hash that it knows, so no call's work grows with the number of codes. Each has 5 s before another replica is tried.

**Test.** `test_after_a_change_no_call_has_etcd_load_all_of_very_many_codes`.

**Cost.** One more call for each 4,000 codes, after a change. Draws still wait for all of them. In one rerun with 120,000 codes on starved cores, the 3 draws of the first 20 s failed, and none of the next 15 did.
