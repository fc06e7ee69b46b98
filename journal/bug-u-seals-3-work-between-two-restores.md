# U-seals-3: a salvage skips what the office did between two restores

**Found by** [an independent test](finds/seals/README.md).

**How it showed.** After step 3 of a restore, the office made a grant, and then lost its own note of it. The ledger was restored again before step 4, with salvages of sound disks, and the grant was gone.

**Cause.** The fix of U-upgrade-3. A salvage passes over a restored ledger that no registry has used. But the office's commands work in it from step 3 on.

**Open.** A salvage could still take that ledger's grants and codes.

**Test.** `test_a_grant_between_two_restores_is_salvaged`, in `tests/bugs/test_found_in_seals.py`, is expected to fail.
