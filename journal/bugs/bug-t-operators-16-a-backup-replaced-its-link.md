# T-operators-16: `office backup` to a symbolic link left the real backup as it was

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** It said "Saved", and the link had become a file.

**Cause.** The name was replaced, and not what it led to.

**Fix.** The link is followed. A file that is no backup, under that name or as its `.previous`, is never replaced either.

**Test.** `tests/ops/test_backup_files.py`.

**Cost.** None.
