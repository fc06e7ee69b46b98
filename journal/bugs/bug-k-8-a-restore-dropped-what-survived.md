# K-8: a restore lost the grants, draws and pay since the backup, though they lay on old replicas' disks

**Status: fixed.**

**Found by** its author, in [an earlier entry](../decisions/a-restore-keeps-the-token-keys.md).

**How it showed.** By design: `group accept` kept the old data in `former-replica-*`, and nothing read it.

**Cause.** There was no way to read a ledger without a majority.

**Fix.** `group salvage` starts etcd alone on a copy of that data, and writes a backup from it. `office restore` merges any number of them. See [the design](../decisions/a-restore-merges-what-survives.md).
etcd's `--force-new-cluster` drops the entries that the log does not know to be committed, and a leader may have confirmed those. So they are applied afterwards. Accounts that do not add up are left out. A salvage also has an issuer's codes, in case the office's folder is old.

If none of the disks that had a write is left, it cannot be had.

**Test.** `tests/ledger/test_salvage.py`, and `test_what_came_after_the_backup_is_restored_from_a_replicas_disk`, in `tests/ledger/test_office.py`.

**Cost.** One more command in step 2 of a restore. The accounts in a salvage are unsigned, so the office takes that group's word.
