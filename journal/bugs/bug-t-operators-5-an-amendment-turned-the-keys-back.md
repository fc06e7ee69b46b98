# T-operators-5: an amendment that was published while the ledger was lost turned the token keys back

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** No registry lost a file. After the restore the roster listed only the founding key, and every wallet under the later one was locked out.

**Cause.** A restarted registry had no roster in memory, and the new ledger no handover. It moved to the amendment, under which its agenda did not count, and began from the founding's file. It never read the rosters on its own disk.

**Fix.** Every call merges in the keys of the furthest roster that the registry has seen from any source (`rotation.merged`, `protocol/progress.py`). See [the design](../decisions/a-restore-merges-what-survives.md).

**Test.** `test_an_amendment_during_a_restore_keeps_the_token_keys`, in `tests/registry/test_never_back.py`.

**Cost.** One more file in each registry.
