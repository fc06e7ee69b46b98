# V-limits-7, R-1: after a stall, a busy group's draws went on failing

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** After three seats' disks had hung for 14 s, one group's draws timed out for 30 to 65 s more.

**Cause.** A group's draws share one write, which ran inside its oldest caller's timeout. Under a backlog each caller had only a moment left, and abandoned the write for all.

**Fix.** The write has a task of its own (`ledger/accounts.py`). A caller that gives up takes only its own draw out of the next one.

**Cost.** When a shared write fails, all of its draws now fail together, and their wallets repeat them.

**Test.** `test_a_callers_end_does_not_abandon_the_write_that_others_share`. The first script now passes.
