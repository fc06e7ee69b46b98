# T-operators-12: `office found` on a nearly full disk could not be run again

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** It said to run it again, and then that a federation was already founded, though there was no bundle.

**Cause.** The authority's file was the mark, and the bundle came later.

**Fix.** A founding notes that it is unfinished, and may be repeated until it has written its bundle. It refuses a folder that is another's.

**Test.** `test_a_founding_that_a_full_disk_cut_short_can_be_run_again`, in `tests/ops/test_old_files.py`.

**Cost.** None.
