# T-clients-1: a forked child got a cut answer, or its sibling's

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A program connected and forked. Its children got 16 to 125 of their 200 tokens, some of a sibling's answer, with no error.

**Cause.** All questions shared one socket to the agent. Both children numbered theirs 1, and each line went to whoever read first. Nothing said how much text there should be.

**Fix.** [A line for each question](../decisions/a-line-for-each-question.md). The answer ends with a seal of the question and all the text, which the caller checks. A child closes its copies of the parent's lines as it is forked, so it can neither read the parent's answer nor keep a killed parent's question alive.

**Test.** `test_eight_forked_children_each_get_their_own_answer_among_interrupts` and `test_a_child_does_not_keep_the_question_of_a_killed_parent_alive`, in `tests/client/test_shared_connection.py`.

**Cost.** A local connection for each question. The agent's messages have changed, and the greeting tells the two forms apart.
