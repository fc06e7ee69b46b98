# L2: during a restore, the daily backup overwrote the only backup with an empty one

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** Between `office new-ledger` and `office restore`, which can be a day apart, `office backup` printed "Saved" and wrote a copy of the empty ledger over the file
that was to be restored. A grant made in that time was overwritten while its record stayed, and a revoked code was good again.

**Cause.** No command but `restore` looked at whether the ledger was closed.

**Fix.** While it is closed, every command that uses the ledger refuses, but for `restore`, and `balances`, which says what it is showing.
A restore refuses a ledger that holds any account which its backup lacks, so two backups cannot be mixed.
A backup keeps the file's former content as `.previous`. If that content has a grant which the ledger lacks, it is of another ledger, as after founding anew, and is kept under its date for good.

**Tests.** The first four of `tests/bugs/ledger/test_office.py`, and the last of `tests/ledger/test_backup.py`.

**Cost.** No grant, code or revocation until the restore. Nobody can draw in that time anyway.

**An independent review** read the fix, and found no hole. [A registry could spoil a backup](bug-n-ledger-5-a-backup-that-would-not-go-back.md) in another way.
