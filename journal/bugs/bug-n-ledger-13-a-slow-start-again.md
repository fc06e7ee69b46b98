# N-ledger-13: a ledger that takes over a minute to load was stopped a second time

**Status: fixed.**

**Found by** a reading of 7a2b1347, and then by repeating a test.

**How it showed.** `test_a_ledger_that_takes_over_a_minute_to_load_returns_after_a_power_cut` ran four times side by side on busy cores. In two, every supervisor stopped its etcd after about 70 s, and again 66 s later. That is [L5](bug-l5-a-slow-start.md) again. It came with the new supervisor, and was never released.

**Cause.** Lateness began to count 4 s after the start, so patience ran out just as etcd had loaded. And the next patience was twice the lateness *at the moment of stopping*, which is 0 as soon as another replica stops first.

**Fix.** Lateness counts from the start. The next patience is twice the longest lateness before the first commit.

**Test.** The same, unchanged. With the fix it passed four of four on the same cores.
