# W-page-3: a question that Stop gave back paid again

**Status: fixed.**

**Found by** an independent test of the page's fixes.

**How it showed.** Stop was pressed after the question was accepted, and before its first word. The question went back to the form, as if unsent. Asking it again made two charges, for one answer shown.

**Cause.** Stop only stops the listening, so that a gateway cannot tell. The answer was finished, paid for and dropped.

**Fix.** An answer that was stopped before its first word is kept in memory. The same question, with the same number, length, temperature and model, is shown that answer, and nothing is sent.

**Cost.** That answer stays in the page's memory until it is asked for, or the page is closed.

**Test.** `test_a_question_that_stop_gave_back_costs_nothing_more`, in `tests/web/test_keeping.py`.

**The first script** passes, with one charge. So does its control.
