# T-record-4: after a change of model, the same request was charged again, or refused

**Status: fixed, but for a gap.**

**Found by** an independent test of b2b8c582.

**How it showed.** Two paid questions were paused, and the model changed from `tiny` to `dictionary`. `serve` paid again, and `ask` exited with 2. That made four charges for two answers.

**Cause.** The new model judged the words before a paid question was looked for. It also changed `serve`'s usual length, which made another question.

**Fix.** A paid question is found by what its caller sent: the digest of `serve`'s request, or the words, length and temperature. The model in force reads it if it can, on the same credit, whatever length or trimming that gives. Otherwise its own model answers, while committees keep an epoch of it (32), and the asker is told so (`client/reading.py`). This also ends K-41, U-clients-5 and U-credit-4.

**Test.** `tests/client/test_paying_once.py`.

**What remains.** Once no committee runs its own model, nobody can answer it as it stands. It is then bad input, and the error says how it goes on with its credit: at a temperature of 1, with a shorter answer, or without its start or end. The page, which has only the model in force, always goes on in that way (`web/test/client.test.ts`).

**What failed.** 7d611b12 did not keep what was sent, and fell back on a temperature of 1 by itself. That gave two wrong answers, U-credit-3 and -5.

**After a kill,** words that were cut to fit paid again, since the next agent has only a hash of the whole. It now learns them when the same is asked again, says that the credit is kept, and takes the cut words for them. `test_words_that_are_cut_to_fit_a_new_model_go_on_with_their_credit`, in `tests/client/test_killed_agent.py`, fails without that.
Whoever sends only the cut words to the new agent still pays again. `serve` used to refuse the whole before the agent saw it. It now passes on a request that a killed agent had paid for (`test_so_do_those_of_a_caller_of_serve`).

**Its expected failure** is in `tests/bugs/test_open_charges.py`. It shows the second charge after a kill.

**No fix keeps the words secret.** This is a proof. The killed agent cannot know how much a later model will hold. So what it leaves must let the next agent recognise any start of the words, and no other text, since a token pays for no other question (D56). Whoever has that can read the words: they try each next byte, and keep the one that is recognised. That takes at most 256 tries a byte, where today's hash only tests a guess at the whole.

To recognise only long starts does not help, since the first thousand bytes are often a program's known instructions. To compare only whole blocks would give one question's token to another that differs in its last few bytes, which ties the two together. So the asker has to show the whole once more, as today.
