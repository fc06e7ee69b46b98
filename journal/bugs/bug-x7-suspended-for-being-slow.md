# X7: an honest volunteer was suspended with no attacker

**Status: fixed.**

**Found by** the outside check at 58be72e.

**How it showed.** In one run of the outside check, a volunteer whose links had fallen silent during a change of model was suspended. [O3](bug-o3-old-time-as-new-debt.md) and [O5](bug-o5-f17-a-change-of-model.md) may have silenced them; that was not shown.

**Cause.** A stall earns points towards suspension, and each complaint also counted against its maker.

**A first fix** stopped stalls from counting against the machine that reports them, or against a group. A machine that stalled with three partners was still suspended for an hour.

**Fix.** Stalls suspend nobody (`registry/stalls.py`). A machine that keeps stalling is taken for crashed, and sits out the rest of any epoch in which it does so again. It is in the next draw, and its operator may add machines.
The checkers used to allow a suspension for stalls after any fault of any volunteer. They now allow none.

**Tests.** `bugs/disputes/test_coming_back.py::test_a_machine_that_is_only_slow_with_three_partners_is_not_suspended`. The rules of points are in `registry/test_suspension.py`.

**Cost.** A machine that stalls on purpose can now spoil attempts in every epoch, as one that crashes can. A false report of a stall earns its maker no points.

## What an independent review found

**The fix had dropped a promise:** that a liar which never signs is suspended at six points. A host could lie, see from its partner's opening that the check would fail, and fall silent, for ever.
A complaint now says whether the partner fell silent, or hung up, just when its opening was due. The one with which such stalls reach six points is a quarrel. Its maker is suspended too, or three colluders could put out a partner for nothing.
Silence at any other moment cannot depend on how the check will end, and still suspends nobody.

A slow machine is suspended only if it stalls in that one exchange of a pass with three partners of different groups within the hour. Each colluder among its partners can stand in for one of those. `Accusation` has one more field.
`bugs/disputes/test_quiet_cheaters.py` and `registry/test_suspension.py` have the tests.

A host that only gives attempts up, as with the lab's trick `accusation`, corrupts nothing and draws no complaint. That was so before, and gateways deal with it.
