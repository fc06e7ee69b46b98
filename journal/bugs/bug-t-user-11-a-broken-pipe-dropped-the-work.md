# T-user-11: Ctrl-C on `join | tee log` dropped the work in hand

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**Cause.** Ctrl-C ends `tee` too. The next line met a broken pipe, on which `rich` exits.

**Fix.** The volunteer falls silent, and goes on. It costs nothing.

**Test.** `test_a_volunteer_works_on_when_nobody_reads_its_output`.

**Read, and not run.** Closing the terminal still ends a volunteer without draining, and Ctrl-S would block it.
