# U-restores-4: after a restore of an older backup, every later backup is kept for good

**Status: fixed.**

**Found by** an independent test of ab1398f9.

The runbook says that each backup keeps the one before it as `.previous`. Two backups were taken after a grant, and an earlier one was restored.
Each of the next three backups then kept its predecessor under a date, though only the first had a grant that the ledger lacked. They tell when each token was spent, and pile up. In the control, no backup is later than the one restored.

`journal/finds/restores/after_a_restore.py 4` shows it on the real programs. It showed in the one run that there was time for. It did not in one run with `--control`.

**Cause.** `ops/backups.py` never moved a `.previous` that had a lost grant, and chose a dated name for as long as that was there.

**Fixed** in aeb22510: that file moves to a dated name. See `tests/ops/test_backup_files.py`.
