# T-clients-5: after a full disk or a closed pipe, the same `ask` paid again

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** `ask > /dev/full` ended with 1, and advised running it again. That cost a second credit. T-user-4 is the same bug.

**Cause.** The agent took text that it had written to the socket for text that was read, and so gave a question with no seed a new answer.

**Fix.** Only the caller's word counts. `ask` sends its receipt after its last write. A program that drops a stream of which it has had text says so, and gets a new answer, as before. Every other end leaves the answer for the same question.

**Test.** `test_an_answer_that_could_not_be_written_is_not_paid_for_again`, in `tests/client/test_whole_questions.py`.

**Cost.** After Ctrl-C, the same `ask` gets the same answer once more, and not a new one.
