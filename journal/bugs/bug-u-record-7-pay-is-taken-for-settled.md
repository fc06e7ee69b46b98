# U-record-7: the outside check could say that a restore lost pay, where it lost none

**Status: fixed.**

**Found by** [the records of 0.7.0](../runs/the-records-of-0-7-0.md), in which it named four forging dealers.

**Cause.** Its rule on backups took a ticket's pay for settled once it had stood for 15 s. But the count of an attempt that stopped short comes two minutes later, and lowers the pay.

**Fix.** Each ticket that the backup had is owed what its last counts say. That covers more tickets than before, since one that changed in those 15 s was left out. The rule on wages, which skipped any token that met a restore, now holds those counts to what was read.

**Cost.** None in the system.

**Test.** `test_a_count_may_lower_the_pay_that_a_backup_had`, in `tests/tools/test_outside_check.py`.
