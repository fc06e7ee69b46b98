# T-record-2: a restore charged one question twice, and paid twice for it

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** An answer was charged before the backup, and finished after the restore. The ledger had two charges, and twice the pay.

**Cause.** A backup added every record into the totals, and kept none.

**Fix.** A backup holds the records as they are. See [the design](../decisions/a-restore-merges-what-survives.md).

**Test.** `test_an_unfinished_answer_is_charged_and_paid_for_once`, in `tests/ledger/test_backup.py`. It replaces a test that required the second charge.

**Cost.** A backup is as large as the live records, and tells what a replica's disk tells.
