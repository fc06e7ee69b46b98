# J-14: a spoilt account or payout stopped the fold

**Status: fixed, but for a gap.**

**Found by** [an independent test](../runs/a-test-of-the-first-changes-for-0-7-0.md), by reading.

**How it showed.** The fold cannot read the row, so it stops there, and no more credit comes back. The daily backup names the flaw, but a restore brought the row along.

**Cause.** The seats' rows have checksums, so such a row comes only from the disks of 0.6.0 or earlier.

**Fix.** A restore remakes it. If it is the only one of its kind, all that it held follows from the sums. Several are taken from any other copy that has folded the same. Failing that, they share what the sums say they held together: payouts equally, and accounts by their grants. The command names those rows, so that the office can correct them.

**The gap** is that estimate, and `test_each_of_two_spoilt_accounts_comes_back_as_it_was` is expected to fail. No restore could do better: two histories leave the same readable rows. The fold itself could pass over such a row only by the same guess, and the group could still neither draw nor be granted, so it takes a restore.

**Tests.** `test_a_restore_remakes_a_spoilt_row_so_that_the_fold_goes_on`, and the three after it. The model gives each restore a second salvage with two spoilt payouts, and failed in all 12 histories before.
