# N-check-15: a lying gateway turns a token against all its committees

**Showed.** In the outside check at 9b8c12f, a gateway altered output for 20 s. One ask objected to three committees, and half of a second opinion to two. Both were then refused until their time ran out, with over 60 s left at the first refusal. The one that was tried again failed again, on an idle network.

**Cause.** A token avoids a pair that it has objected to ([N-credit-1](bug-n-credit-1-one-bad-machine-used-up-a-token.md)), and a question has only three committees. A cornered token may return to such a pair, but only if it has met just one wrong tag, so that a liar whom nobody convicts cannot use it up (`Setbacks.is_cornered`, and the same rule in `ledger/meter.py`).
Here the gateway was the liar, and the pairs were honest.

**Test.** `test_an_answer_outlasts_a_gateway_that_alters_output_for_a_while`, in `tests/gateway/test_setbacks.py`, passes with one lie and is expected to fail with three, although the token still covers the answer. An independent review found that it fails for this cause: it passes once both rules forgive any number of wrong tags.

**Open.** No fix has been tried. One wrong tag could be forgiven for each pair, in place of one for the token.
