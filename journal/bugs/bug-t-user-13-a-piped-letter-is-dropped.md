# T-user-13: a letter that was piped in beside a question was dropped

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** `cat letter | blindpair ask "Is this legal?"` was charged, and answered the three words alone.

**Cause.** With an argument, nothing looked at standard input.

**Fix.** Two texts are refused, with exit 2. The command takes nothing from the pipe to find out, since it may be a loop's.
A pipe that is open and silent cannot be waited for: ssh, and many programs, never close it. So after a second the command says that only the argument counts. It looks again before each note and each piece, and stops with exit 1 if text has come.

**Test.** `test_a_letter_that_is_piped_in_beside_a_question_is_not_dropped` and `test_nor_is_a_letter_that_comes_late`, in `tests/client/test_whole_questions.py`.

**Cost.** A second's wait under a silent pipe. A `while read` loop needs `</dev/null`. A letter that comes after the question has left costs its credit, and one that comes after the whole answer is not noticed.

**Not taken.** Joining the two would guess their order, and would ask a loop's whole file.
