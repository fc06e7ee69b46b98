# N-registry-4: lost disks and a restore together can give two rosters of one version

**Status: partly fixed.**

**Found by** an independent review, with random schedules.

**Open.**

**Showed.** In one of an independent review's 600 random schedules, among three registries ([N-registry-3](bug-n-registry-3-a-restore-stopped-the-rosters.md)).
It takes all of these at once: the ledger is restored to before a roster; the registries that remember that roster are away; and each of a majority either missed it or has lost its disk. Of four registries, that is one away, one that missed it and two lost disks.

**Cause.** What a registry has signed is on its disk and in the ledger, and it survives the loss of either. With both gone, the registry cannot be told from one that never signed.

**Not fixed.** We worked through these on paper, and built neither:

- A registry with an empty disk signs nothing until it has heard from all the others. Then one lost disk and one absent registry stop the rosters, with no restore at all.
- It asks the machines that enrol for their newest roster, and goes on from the next epoch. That would cover every roster that a machine has seen. But a registry's epoch now comes only from a justified agenda, so this is a new way to move it, which needs its own review.

**Test.** `test_lost_disks_and_a_restore_together_bring_no_second_roster`, in `tests/registry/test_agreement.py`, an expected failure with three registries and with four. It passes without the restore.

## Later

[The agreement was rebuilt](../decisions/the-roster-in-four-phases.md) for what this entry left open.

## Narrowed again

The bundle of a restore now names an epoch that the lost ledger cannot have passed: that of the office's last roster, one more for every 5 s since, and 1,000 to spare. The registries go on from there (`test_a_restore_skips_the_epochs_of_which_all_record_is_lost`).
It costs that many of a configuration's million epochs, and never more than half of those left. Each registry could reckon such a number by itself, but theirs would differ, and they would take long to agree.

The expected failure stays, for what is left: the office has no roster under the configuration in force, from its folder, a backup, a salvage or any registry. A replica that erases signatures, with no restore, is not covered either.
