# W-restore-1: a restore counted draws and pay twice, if 0.7.0 had restored twice

**Status: fixed, but for a gap.**

**Found by** an independent test of [the merge by descent](../decisions/merging-by-descent.md), which brought it.

**How it showed.** 0.7.0 had restored twice, and each ledger had folded a key. After the upgrade, a restore with every salvage gave 6 credits drawn for 4, and twice the pay. It exited with 0.

**Cause.** 0.7.0 noted no descent. So the start of either ledger was tried as the point at which the two had parted, the older first. All that the middle ledger had folded was then added to the last, which already had it.

**Fix.** Such a start is used only against ledgers that came before it, by the order of the office's starts. A ledger whose start is lost may have come later, so it must have nothing beyond the start. The later of two ledgers is joined first.

**The gap.** 0.7.0 kept two starts at most. After three restores by it, nothing shows that the first ledger is in the last, once a key has folded. The same holds if the middle ledger's disks are left out. The restore is then refused, and names the two files. It works without the oldest disks.

**Tests.** `test_all_the_disks_of_two_restores_by_an_earlier_release_count_once`, and the one after it. Two and three restores were also tried once on paper, with every choice of folds and of earlier disks: 24 merges were exact, 44 were refused, and none was wrong. The seeded model has no ledger of 0.7.0.

**The first script** passes: 4 drawn, 999 left, and 16 for each machine. Its control was not run again.
