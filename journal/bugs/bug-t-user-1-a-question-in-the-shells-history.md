# T-user-1: a typed question was run by the shell, and saved in its history

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With the line down, `ask -` showed nothing for some seconds, and ended without reading the terminal. Bash then read the question.

**Cause.** It connected before it read, and never said when to type.

**Fix.** It asks for the question at once, and goes online in another thread, whose failure waits until Ctrl-D. Even a mistaken option is reported only then. What is typed later, during the wait, is discarded at the end.

**Test.** `test_no_failure_leaves_a_typed_question_to_the_shell` and `test_nor_is_what_was_typed_during_the_wait_left_to_it`, in `tests/client/test_whole_questions.py`.

**Cost.** One hears of a mistyped folder only after typing. A mistyped name of the command itself still leaves the typing to the shell.

**Not taken.** Connecting only after Ctrl-D is simpler, but the time spent typing would no longer count towards the hiding wait.
