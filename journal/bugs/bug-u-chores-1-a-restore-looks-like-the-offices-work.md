# U-chores-1: a restore's own last writes made a salvage stop at the abandoned ledger

**Status: fixed.**

**Found by** an independent test of 17015747.

**How it showed.** A restore was begun again before step 4, and the office did nothing in between. A grant of 500 was lost and a revoked code came back, though sound disks held both. It took only a group that had no credit or codes yet.

**Cause.** The fix of [U-seals-3](bug-u-seals-3-work-between-two-restores.md). A restore ends by writing the mandates that are missing, and a salvage took that for the office's own work. So it read the abandoned ledger, and not the one before.

**Fix.** That of [U-upgrade-3](bug-u-upgrade-3-a-second-try-at-a-restore.md): a salvage takes such changes, and goes on to the earlier ledger. It no longer matters whose they are.

**Test.** `test_a_second_try_at_a_restore_salvages_the_ledger_that_was_lost`.
