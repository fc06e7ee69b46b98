# N-check-1: a wiped registry never regains a suspension

**Open.** The outside check found it, at 1a87b0b. It breaks the bound of 30 s on a cheater's work, and the rule that a node catches up before it votes.

**How it showed.** A cheater and its victim were suspended. One registry was then wiped, and another went back to an old disk. Their two votes listed both machines again, and the other two registries could not remove them.
The cheater was offered 17 attempts, the last one 70 s after its suspension.

**Cause.** A complaint in the ledger counts only if the roster of its epoch gives it standing, as [F1](bug-f1-made-up-complaints.md) demands. A wiped registry gets only the newest roster, so it ignores every earlier complaint for good.
The one with the old disk still had that roster, but voted 26 s before it took the complaint up again.

**Test.** `test_a_wiped_registry_regains_a_suspension_of_an_earlier_epoch`, in `registry/test_archive.py`, is an expected failure.
