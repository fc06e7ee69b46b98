# W-restore-1: a restore counted draws and pay twice, if 0.7.0 had restored twice

**Status: fixed, but for a gap.**

**Found by** an independent test of [the merge by descent](../decisions/merging-by-descent.md), which brought it.

**How it showed.** 0.7.0 had restored twice, and each ledger had folded a key. After the upgrade, a restore with every salvage gave 6 credits drawn for 4, and twice the pay. It exited with 0.

**Cause.** 0.7.0 noted no descent. So the start of either ledger was tried as the point at which the two had parted, the older first. All that the middle ledger had folded was then added to the last, which already had it.

**Fix.** Such a start is used only against ledgers that came before it, by the order of the office's starts. A ledger whose start is lost may have come later, so it must have nothing beyond the start. The later of two ledgers is joined first.

**The gap.** 0.7.0 kept two starts at most. After three restores by it, nothing shows that the first ledger is in the last, once a key has folded. The same holds if the middle ledger's disks are left out. The restore is then refused, and names the two files. It works without the oldest disks, and then lacks only what 0.7.0's own restore had already dropped.

**No merge can close it.** Say that the old disk has a record which the backup lacked. The next ledger may have begun from that disk, or from the backup and then charged another token for the same committee. Once it has folded, both leave the same rows, and the right counts differ by one (`test_nor_whether_a_ledger_whose_start_is_lost_had_an_old_disks_record`). Only the ledger's name differs. That is a hash of all the files that were restored, which are gone. A group that still has that restore's `new-ledger/restored` can give it back to the office, as the runbook says.

**Tests.** `test_all_the_disks_of_two_restores_by_an_earlier_release_count_once`, and the one after it. Two and three restores were also tried once on paper, with every choice of folds and of earlier disks: 24 merges were exact, 44 were refused, and none was wrong. The seeded model has no ledger of 0.7.0.

**The first script** passes: 4 drawn, 999 left, and 16 for each machine. It does so with the later changes to merges too. Its control was not run again.
