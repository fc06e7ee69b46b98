# X7: an honest volunteer was suspended with no attacker

**How it showed.** In one run of the outside check, a volunteer whose links had fallen silent during a change of model was suspended. [O3](bug-o3-old-time-as-new-debt.md) and [O5](bug-o5-f17-a-change-of-model.md) may have silenced them; that was not shown.

**Cause.** A stall earns points towards suspension, and each complaint also counted against its maker.

**Fix, in part.** Stalls no longer count against the machine that reports them, and never against a group. They are no [quarrel](bug-d9-quarrels.md).

**Still open.** A machine that stalls with three partners is still suspended for an hour. Stalls must count for something, since a liar can fall silent instead of opening its commitment, and nobody can tell that from slowness.

**Test.** `bugs/disputes/test_coming_back.py::test_a_machine_that_is_only_slow_with_three_partners_is_not_suspended`, an expected failure. The rules of points are in `registry/test_suspension.py`.

**Cost.** A false report of a stall now earns its maker no points.
