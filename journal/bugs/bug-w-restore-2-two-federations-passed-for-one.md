# W-restore-2, W-restore-4: after founding again, a restore mistook which ledger a copy was of

**Status: fixed.**

**Found by** an independent test of [the merge by descent](../decisions/merging-by-descent.md).

**How it showed.** If the new office granted only under references that the old one had used, the restore dropped the new federation's draws and pay in silence (W-restore-2). If the merge did work, the next restore with every salvage was refused (W-restore-4).

**Cause.** A ledger that was never restored has no name. Its grants stood for one, but a grant's name is only a hash of its group and reference. And the descent notes two such ledgers under their files' hashes, which the disks do not know.

**Fix.** Each office makes its own keys for the groups' codes, and no ledger forgets one. So two copies that each have a key which the other lacks are not of one ledger. They are joined by name, or refused. A merge is also refused if any group has drawn more in one checked copy than in the result.

A nameless copy is known to be in a later ledger if that has all its grants, and has its very mark under such a hash.

**Cost.** Two federations whose grants share a name cannot be merged once they have folded different records. Copies from before the office had such keys are told apart only by their grants and draws.

**Tests.** `test_two_federations_whose_grants_have_the_same_names_are_refused`, and the one after it.

**The first scripts.** W-restore-2 now meets a refusal that names both files, and its control keeps everything. W-restore-4 passes, in a run that began before the check of the keys was written. Its control was not run again.
