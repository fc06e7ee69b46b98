# T-clients-8: a paste into `ask -` was cut at 4,095 bytes

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A paragraph of 5,000 bytes got the answer to its first 4,095, with exit 0. T-user-2 is the same bug. Endless piped input ended in `MemoryError`.

**Cause.** Linux drops the rest of a long line while a terminal is in line mode. A pipe was read with no limit.

**Fix.** `ops/commands/keyboard.py` reads key by key, and does the erasing and the echo itself. What was pasted before the command was ready has been through line mode, so a first line of 4,095 bytes there is refused. A text over the limit is told so at once, and is then discarded up to Ctrl-D, or the shell would run the rest. A pipe is read to one byte past the limit. A typed question that is blank is refused.

**Test.** `test_the_longest_question_is_exact_when_it_is_pasted` and `test_a_refused_paste_is_all_taken_off_the_terminal`, in `tests/client/test_whole_questions.py`.

**Cost.** One Ctrl-D now ends the question even in the middle of a line. After 8 MiB with no Ctrl-D the command ends, and the shell gets any rest.

**Not taken.** Python's `input` uses readline only if standard output is a terminal too, and answers are often sent to a file.
