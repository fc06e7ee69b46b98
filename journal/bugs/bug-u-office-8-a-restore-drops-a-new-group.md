# U-office-8: a restore drops a group that every salvage has

**Status: fixed.**

**Found by** an independent test of 5daa205b.

The runbook says that a restore keeps all that survives on any disk. After a backup, the office added a group and made a code for it. A restore of that backup with the salvages lost the group, and `office grant` said that there was none of that name.
No credit is lost, and `add-group` mends it. It takes a ledger in which nothing was granted, drawn or charged since the backup.

`journal/finds/office/a_group_is_dropped.py` shows it on the real programs, in about one restore of two.

**Cause.** `ledger/restoring.py` starts from the copy with the most credit moved, and breaks a tie by hash. From the others it takes an account only along with a grant or a draw.

**Fix.** A restore opens every account that any copy has.

**Test.** `test_an_empty_account_is_kept_whichever_copy_has_it`.
