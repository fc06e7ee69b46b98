# T-clients-17: every user could read a question that was an argument

**Status: partly fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Another user read it in `/proc`, for the whole of its wait.

**Cause.** The kernel shows a process's arguments to all.

**Fix.** `ask`, `sign-in` and `reference` overwrite theirs before they parse them.

**Test.** `test_a_question_that_waits_is_not_in_the_list_of_processes`, in `tests/client/test_shared_computer.py`. The original script also pipes the question in, which is now refused (T-user-13), so its pass shows nothing.

**Cost.** None.

**What remains.** The arguments can be read while Python starts, so a user who watches all the time still gets them. No program can hide them before it runs. Only refusing arguments would end that, and the README's examples use them. The guide says to type the question.
