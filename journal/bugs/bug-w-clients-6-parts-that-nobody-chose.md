# W-clients-6: after a change of model, a paid answer came in parts that nobody chose

**Status: fixed.**

**Found by** an independent test of the fixes, at 9d7b8d97.

**How it showed.** A paid try at 300 tokens failed, and the model was changed to a deeper one. The same question then came in two parts, though its asker allowed none and was told of none.

**Cause.** The fix of [V-record-2](bug-v-record-2-a-long-answer-forgot-its-parts.md) shortened the parts for the new model. Only a gateway's refusal led to the test of the asker's choice.

**Fix.** A question keeps how many parts its asker has allowed, through a crash too. A try that would need more passes the same test as after a refusal (`Request.split`): she is told first, or it pauses with its credit. The page offers her the parts, or a shorter answer.

**Cost.** Such a question stays paused until parts are allowed, even if the network could make it whole.

**Test.** `test_but_only_once_its_asker_allows_them_and_has_been_told`, in `tests/client/test_paid_questions.py`, and "a slower model gives a paid answer no more parts" in `web/test/client.test.ts`.

**The first script** gets the pause that it expects, but does not catch it. A copy that does, and then allows parts, is told of them first, and gets the right text for one charge.
