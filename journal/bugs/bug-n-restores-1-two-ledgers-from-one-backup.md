# N-restores-1: merging two ledgers that were restored from one backup dropped one's draws and pay

**Status: fixed.**

**Found by** an independent reading of ab1398f9.

A restored ledger was named by a hash of the copies that had filled it. Two that came from one backup so had one name. If one had since folded its records, a restore from both took the other for an earlier copy of it, and passed over its draws and charges in silence.

**Fix.** Each restore adds 16 random bytes to the name, so the two are told apart. They are [added up](../decisions/merging-by-descent.md) if the backup that both came from is named too, and refused otherwise.

**Test.** `test_two_ledgers_from_one_backup_are_not_taken_for_one`, in `tests/ledger/test_backup.py`, on real replicas. No script on the commands was run.
