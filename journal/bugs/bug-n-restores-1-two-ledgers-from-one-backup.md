# N-restores-1: merging two ledgers that were restored from one backup dropped one's draws and pay

**Status: fixed.**

**Found by** an independent reading of ab1398f9.

A restored ledger was named by a hash of the copies that had filled it. Two that came from one backup so had one name. If one had since folded its records, a restore from both took the other for an earlier copy of it, and passed over its draws and charges in silence.

**Fix.** Each restore adds 16 random bytes to the name, so such a merge is refused, as [any other of two ledgers](bug-u-restores-1-a-late-salvage-drops-live-pay.md) is. What only one of them holds still cannot be added to the other.

**Test.** `test_two_ledgers_from_one_backup_are_not_taken_for_one`, in `tests/ledger/test_backup.py`, on real replicas. No script on the commands was run.
