# N-credit-2: two wrong tags from two pairs used up a short answer's token

**Showed.** An answer of 16 output tokens met two hosts that each gave a wrong tag, and was told that its token buys no more. By arithmetic, release 0.2.0 survived seven.

**Cause.** What follows a wrong tag in a reply is sent in vain, and since [H2](bug-h2-one-token-bought-eight-answers.md) the spare is no longer than the answer.

**Fix.** A client's next fetch shows how far it has checked. So one reply carries at most half of what is left of the spare (`gateway/handover.py`): 8 output tokens of 16, then 4, then 2. A client that lies gains nothing new.
A short answer now survives three wrong tags. To give output back on the judges' verdict was considered, and would have made the retry wait for them.

**Tests.** The last of `tests/gateway/test_setbacks.py`, and `tests/gateway/test_receipts.py::test_a_short_answer_outlasts_three_hosts_that_each_give_a_wrong_tag`.

**Cost.** An answer of 16 that is ready at once takes a second poll. No reply has more than 64 output tokens, where it had 96.

**What remains.** By arithmetic, a fourth wrong tag passes the limit on waste. So do two hosts that each sign a whole answer of junk, which the last test of `test_receipts.py` shows as an expected failure.
To a gateway, each is an honest host whose partner reads the output to the client, so whatever forgives the one gives the other free answers.

**An independent review** read the limit on a reply, and found no hole.
