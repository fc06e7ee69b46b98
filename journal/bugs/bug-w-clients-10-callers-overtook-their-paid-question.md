# W-clients-10: callers that shared a paid answer paid again when they asked together

**Status: fixed.**

**Found by** an independent test of the fixes, at 9d7b8d97.

**How it showed.** Three callers with one seed and different options shared an answer, and the agent was killed. When all asked again, 2 of 18 questions were charged twice.

**Cause.** The first took the paid token, and the others new ones. Whichever left first took the rest over, even the paid one.

**Fix.** A question with a seed waits behind a like one that is paid, and shares its answer once that leaves. If that one fails or is taken back, the next goes on with the token, by its own options.

**Cost.** A caller in a hurry may wait behind a patient one.

**Test.** `test_callers_that_ask_again_together_share_the_paid_answer`, in `tests/client/test_paid_questions.py`, holds the paid one back.

**The first script** passes, but it needs luck to show the bug.
