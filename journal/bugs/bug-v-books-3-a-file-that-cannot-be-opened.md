# V-books-3, E-19: a file that could not be opened was never repaired

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** `open` gave EIO for the books at one seat, and for the journal at another. Neither served again, and each said that its disk was full.

**Cause.** SQLite reports only "unable to open", which was taken for a refused write.

**Fix.** Before each start the seat lists and opens every file itself. A part in which that meets an error of the medium is damaged. If books or checkpoints cannot be moved aside, their files are deleted. A journal that cannot be moved stays, and the seat says that its disk takes no writes.

**Tests.** In `tests/seats/test_repair.py`: `test_files_that_cannot_be_opened_and_books_with_a_hole_are_made_again`, `test_a_part_that_cannot_be_listed_is_damaged` and `test_a_part_that_cannot_be_moved_is_emptied_unless_it_is_the_journal`.

**The first script** now passes, and so does its control.
