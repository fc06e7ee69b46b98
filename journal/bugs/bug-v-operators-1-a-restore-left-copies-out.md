# V-operators-1, V-leads-1, J-7, W-operators-3: a restore left whole copies out, in silence

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** After a `take-back`, a restore dropped all that seven salvages held, and a spent token bought a new answer. A late salvage, or a backup alone, dropped the take-back itself. Each command exited with 0.

**Cause.** Copies were ranked by a sum that a take-back lowers. Any copy that had folded other records than the first was passed over.

**Fix.** 2798c002 mended the rank, and kept a take-back that no longer fits. It still passed over a copy of another ledger that had only totals, and a draw that the balance did not cover. Now [a copy is left out only if another is proved to hold it](../decisions/merging-by-descent.md). Otherwise it is joined, or the restore refuses and names it. A group that drew the same credit in two ledgers owes it, and `accounts/overdrawn` tells the audit so.

**Also** (W-operators-3). After the groups had founded again, the two federations' ledgers passed for one, since neither had a name. One's draws and pay were dropped. They are now told apart by their grants, and added up. If they [share some grants' names](bug-w-restore-2-two-federations-passed-for-one.md) and have folded records, the merge is refused.

**Cost.** A restore decodes every token's record once more.

**Tests.** `tests/ledger/test_operators_model.py`, `test_merges.py` and `test_taken_back.py`.

**The first scripts** pass. Their controls were not run again.
W-operators-3's own script was not run again.
