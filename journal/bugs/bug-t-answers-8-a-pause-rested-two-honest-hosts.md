# T-answers-8: a host that was paused put itself and its honest partner out for an hour

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A host was stopped for 160 s, just after it had sent a check's sums. 19 s after it went on, it complained that its partner withheld an opening.

**Cause.** It read the partner's commitment only on waking, and began its wait then. The partner had forgotten the attempt, and answered no letter.

**Fix.** The wait ends at the latest 30 s after the attempt's own deadline, and a partner remembers for 60 s after that. A volunteer's clock now also counts the time for which its machine sleeps.

**Test.** `test_a_host_that_is_paused_at_any_step_of_a_check_rests_nobody`. Its first draft passed without the fix: the fault needs a tick between waking and reading, which a real event loop gives. No machine was really put to sleep.

**Cost.** None for a check within its attempt's deadline.
