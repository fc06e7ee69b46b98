# V-books-2, S-6, E-18: failed repairs filled a seat's disk for good

**Status: fixed.**

**Found by** an independent test of f22a852b, and an independent reading.

**How it showed.** While one read in ten failed, a seat set aside over 90 folders in 25 s. It stayed `full` once its disk was sound. Even one repair needed about eight times the ledger's size, and kept needing it. The guide asked for four.

**Cause.** Each try kept its books and its copied checkpoint. Older ones went only once the seat served, which needed room. That clean-up then kept the last journal, which was empty, and not the real one.

**Fix.**

- A repair keeps only what was damaged first, as `disk/damaged-PART-new`. Its failed tries are deleted.
- What was set aside stays only while as much again is free. The exception is the journal of the repair under way, which alone cannot be made again.
- The journal keeps blocks from before the checkpoint up to a quarter of its size, where it kept the whole size. It weighs 256 of them with each new block. Before, one query summed them all in the thread that syncs votes, at all seats at once.

**Room.** With rows of 1,000 bytes, and blocks of half the ledger's size an hour, the books took 1.5 times the ledger and each checkpoint 0.9. The journal took 0.74, where it had taken 1.4. That makes 4.1 while a checkpoint is written, in place of 4.7. By addition, the busiest journal makes it 4.6, and a damaged one that is kept beside it 5.9. So the guide asks for six times.

**What it costs.** A seat that has been away copies a checkpoint sooner. On a tight disk, damaged books are not there to be looked at.

**Tests.** In `tests/seats/test_repair.py`: `test_repairs_that_keep_failing_keep_only_what_was_damaged_first`, `test_what_was_set_aside_gives_way_to_the_repair` and `test_no_vote_waits_for_a_search_of_the_whole_journal`.

**The first script** now passes, and so does its control.
