# N-disputes-4: with a lying registry's help, a conflict suspended only its honest parties

**Status: fixed.**

**Found by** an independent review, by reading.

**How it showed.** An independent review found it by reading. A host signs a conflict, and an accomplice dealer reports it to two honest registries of four. Both hold the committee.
The lying third says the same of the two honest members, which makes a majority, and nothing of its friends. Those stay in, and by the median of the votes their groups have spent nothing.

**Cause.** Only members carry a conflict to the other registries, and they heard only of one that was passed on: a host's first. Any member's report started a quarrel.

**Fix.** A registry sends the members a *rumour* of each conflict for which it will suspend all four. It opens no view. The members report it to every registry, so the cheaters are held wherever their victims are.
Two hosts can name dealers that never dealt, so those report too, on the word of two registries. A host has one such say, which bounds the rumours.

**Tests.** `bugs/disputes/test_quiet_cheaters.py`, and `test_a_committee_hears_of_a_conflict_that_is_held_against_it_and_not_passed_on` with real registries. They show each half of the route. No test plays the lying registry.

**Cost.** `Update` has one more field, and a conflict is sent to its members twice.

**What it does not cover.** A conflict that waits behind another, and is bound only after that one's verdict, makes no rumour unless it is reported again. Each use of that costs the attackers an eviction.

**An independent review** read the rumours. A host that hears one reports it, and that report opens a view only under the rule for any other: as its first, and once both hosts must answer for it.

**Since fixed** by [one for one](../decisions/one-for-one.md). No conflict waits behind another, and registries pass every quarrel on to each other. `tests/registry/test_registries.py` shows it.
