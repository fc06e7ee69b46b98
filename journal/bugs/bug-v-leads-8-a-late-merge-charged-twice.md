# V-leads-8, J-6: a late merge charged one question twice

**Status: fixed, but for a gap.**

**Found by** an independent test of f22a852b.

**How it showed.** An answer was finished on the same credit after a restore from a backup alone. Its key was folded. When an old disk was merged, the group paid two credits. A later ticket of a folded token was lost in the same way.

**Cause.** The restored ledger knew a folded token by name only if its start had it.

**Fix.** Its fold now leaves a trace of each token and draw, under the keys that were live at the restore (`ledger/traces.py`). A merge adds only the tickets beyond those counted. See [the decision](../decisions/merging-by-descent.md).

**Cost.** 9 bytes a name, for good, and at most 48 MiB for each restore. A ledger that was never restored keeps none, so earlier blocks replay as they ran.

**The gap.** A ledger that 0.7.0 restored leaves traces from its upgrade on. A token that both ledgers took counts twice if 0.7.0 itself has folded it, since its name is gone. And a final count that only the late disk has cannot lower pay that is folded.

**Tests.** `test_what_both_ledgers_took_counts_once_though_it_is_folded`, `test_a_ledger_that_an_earlier_release_restored_leaves_traces_from_now_on`, and the model.

**The first script** can no longer tell. It needs a draw that only the late disk has, but the issuer now sends that draw to the restored ledger by itself, so the script stops before the merge. Up to there the question had cost one credit. The merge by traces has therefore been shown with the fold's own code on paper, and not on real seats.
