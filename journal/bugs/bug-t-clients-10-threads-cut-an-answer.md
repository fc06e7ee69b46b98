# T-clients-10: threads that shared a connection got cut answers

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With several threads on one connection, an answer had 145 of its 200 tokens, and no error. T-user-12 is the same bug.

**Cause.** A reader compared each line's number with that of the newest question, and not with its own. So it took another thread's pieces.

**Fix.** [A line for each question](../decisions/a-line-for-each-question.md). A later question no longer throws an earlier stream away: a pool's thread may hand a stream on and begin another.

**Test.** `test_sixteen_threads_each_get_their_own_answer_among_interrupts` and `test_text_that_is_not_the_whole_answer_is_an_error`, in `tests/client/test_shared_connection.py`.

**Cost.** A stream that a program keeps and never reads is now asked and paid for, even if another question follows it. Dropping or closing it takes it back.
