# T-clients-16: a core file of `ask` or `serve` held the question

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With core files on, Ctrl-\\ wrote one. T-user-14 is the same bug.

**Cause.** Only the agent turned them off.

**Fix.** Every command does, first of all. The kernel ignores that limit when it pipes a dump to a crash reporter, so each also empties its `coredump_filter`. No such reporter was tried.

**Test.** `test_no_core_file_is_written`, in `tests/client/test_shared_computer.py`.

**Cost.** No node leaves a core to debug. A program that imports the library keeps its own settings.
