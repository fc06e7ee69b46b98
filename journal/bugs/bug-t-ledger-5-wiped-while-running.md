# T-ledger-5: a replica that was wiped while it ran never came back

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** `ledger/replica` was deleted under two running replicas. They logged `DiskFailed` without end, and a restart of a third then stopped the ledger.

**Cause.** The folder was made only as the program started. The rest is [T-ledger-4](bug-t-ledger-4-an-unreadable-log.md).

**Fix.** Each reading of the disk makes the folders. A supervisor also stops an etcd whose folder has been deleted or replaced, since it would go on voting from files that no longer have a name.

**Tests.** `test_replicas_that_are_wiped_while_they_run_come_back`, in `tests/ledger/test_repairs.py`.

**Cost.** None.
