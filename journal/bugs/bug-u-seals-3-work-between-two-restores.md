# U-seals-3: a salvage skips what the office did between two restores

**Status: fixed.**

**Found by** [an independent test](../runs/finds-seals.md).

**How it showed.** After step 3 of a restore, the office made a grant, and then lost its own note of it. The ledger was restored again before step 4, with salvages of sound disks, and the grant was gone.

**Cause.** The fix of U-upgrade-3. A salvage passes over a restored ledger that no registry has used. But the office's commands work in it from step 3 on.

**Fix.** A ledger is passed over only if no account or code has changed since its restore. The former expected failure in `tests/bugs/test_found_in_seals.py` passes.

**Cost.** In that case [U-upgrade-3](bug-u-upgrade-3-a-second-try-at-a-restore.md) was back, until a salvage read both ledgers.
