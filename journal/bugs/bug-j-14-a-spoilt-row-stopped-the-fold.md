# J-14: a spoilt account or payout stopped the fold

**Status: partly fixed.**

**Found by** [an independent test](../runs/a-test-of-the-first-changes-for-0-7-0.md), by reading.

**How it shows.** The fold cannot read the row, so it stops there, and no more credit comes back. The daily backup names the flaw, but a restore brought the row along.

**Cause.** The seats' rows have checksums, so such a row comes only from the disks of 0.6.0 or earlier.

**Fix.** A restore now remakes it. If it is the only one of its kind, all that it held follows from the sums.

**What remains.** It takes a restore, and two spoilt accounts or payouts stay spoilt. The fold itself could pass over one only by guessing what it held, and blocks that 0.7.0 wrote would then replay differently.

**Tests.** `test_a_restore_remakes_a_spoilt_row_so_that_the_fold_goes_on`. Its case with two rows is the expected failure.
