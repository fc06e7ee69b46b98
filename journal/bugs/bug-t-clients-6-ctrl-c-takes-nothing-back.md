# T-clients-6: Ctrl-C in a program did not take a waiting question back

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** At Python's prompt, a question left 53 s after its interrupt, and was charged. T-user-8 is the same bug.

**Cause.** The library told the agent nothing when an exception ended a call.

**Fix.** [A line for each question](../decisions/a-line-for-each-question.md), which is hung up however the call ends. A line also waits with `poll`, and catches no `TimeoutError`: that of a program's own alarm had been reported as a stuck agent (U-clients-6).

**Test.** `test_an_interrupt_takes_a_waiting_question_back` and `test_a_programs_own_alarm_is_not_taken_for_a_stuck_agent`, in `tests/client/test_shared_connection.py`.

**Cost.** None.
