# U-office-2: a wiped replica salvages the ledger before last, and so undoes a restore

**Status: fixed.**

**Found by** an independent test of 5daa205b.

The runbook undoes a thief's work by a restore with no salvage. A grant of 1,000,000 was undone so. Later one replica lost `ledger/replica`, and the ledger was restored by the four steps.
That group's `group salvage` saved the first ledger, with only its date to show it. `office restore` merged it without a word, and the grant was back.

`journal/finds/office/salvage_of_bad_disks.py 2` shows it on the real programs. It did not with `--control`, in which no disk is wiped.

**Cause.** `ops/salvage.py` tries every ledger that the folder has given up, newest first, until one was used. It cannot tell a folder that a repeated `new-ledger` left empty from one that was wiped.
By reading, grants that were repeated after the first restore then count twice, as in U-restores-3, though nobody chose a late salvage.

**Fix.** When a group gives up a ledger that was in use, it notes all earlier ones as superseded, and `group salvage` passes over those. They stay on its disk.

**Test.** `test_a_thiefs_work_stays_undone`, in `tests/ledger/test_restore_of_doubtful_copies.py`. Its first test gave up two ledgers with no restore between them. That is a repeated `new-ledger`, after which the first must still be salvaged, so this one replaces it.
