# W-clients-2: after a crash and a new model, a request that named its model paid again

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** The agent was killed in an answer, and the federation changed its model. The same request got 404 for the old name. With the new name it paid again.

**Cause.** A new agent knew a paid question only by the hash of its request. A living one also knows it by its words.

**Fix.** What the agent leaves in the keyring has a short hash of the words too. A hash of them was there already, for the committees.

**The same kind, on the page.** After a paid try with a typed repeat number, "Shorter" drew another token, though the page said that it cost no more. A shorter answer with the same words and number now takes the longer one's token.

**Test.** `test_after_a_crash_another_request_for_the_same_question_takes_its_credit`, in `tests/client/test_paid_questions.py`, and "a shorter answer with the same repeat number" in `web/test/client.test.ts`.

**The first script** passes, and so does its control: one credit.
