# N-credit-2: two wrong tags from two pairs used up a short answer's token

**Status: fixed.**

**Found by** an independent review of credit.

**Showed.** An answer of 16 output tokens met two hosts that each gave a wrong tag, and was told that its token buys no more. By arithmetic, release 0.2.0 survived seven.

**Cause.** What follows a wrong tag in a reply is sent in vain, and since [H2](bug-h2-one-token-bought-eight-answers.md) the spare is no longer than the answer.

**Fix.** A client's next fetch shows how far it has checked. So one reply carries at most half of what is left of the spare (`gateway/handover.py`): 8 output tokens of 16, then 4, then 2. A client that lies gains nothing new.
A short answer now survives three wrong tags. To give output back on the judges' verdict was considered, and would have made the retry wait for them.

**Tests.** The last of `tests/gateway/test_setbacks.py`, and `tests/gateway/test_receipts.py::test_a_short_answer_outlasts_three_hosts_that_each_give_a_wrong_tag`.

**Cost.** An answer of 16 that is ready at once takes a second poll. No reply has more than 64 output tokens, where it had 96.

**Junk.** Two hosts that each signed a whole answer of junk also used a token up. To a gateway, each is an honest host whose partner reads the output to the client, so it all counted as waste.
But a gateway can stop an honest host. If a token could not pay for all of an attempt and then for another, that attempt must now *keep in step*: it is cancelled as soon as one host is over 64 output tokens ahead. Hosts report at least every 32, so an honest one gets at most 96 ahead, and no more than that counts.
The tests are `test_an_answer_outlives_two_hosts_that_each_sign...` in `test_receipts.py`, those from `after_junk` on in `tests/gateway/test_waste.py`, and the last of `tests/volunteer/test_core.py`.
It costs such a token an attempt, and no output, if its gateway reads honest hosts that far out of step. What an honest host makes before the cancellation reaches it goes uncounted, as after any cancellation. So a client with an accomplice gains if it can also delay that host's link.

**What remains.** An answer of 300 outlasts three hosts' junk, and not a fourth's, which is an expected failure. By arithmetic, one of 200 outlasts only two, and a fourth wrong tag passes the limit on waste.
Some number must be the last: a token has eight attempts, and a gateway cannot tell these from a client that reads through an accomplice. To cancel sooner would hit honest hosts.

**Tried for what remains.** Two changes were run in rehearsals, and neither was kept. Each only moves the last number, and gives more to a client that reads through an accomplice and delays the honest host's link ([H2](bug-h2-one-token-bought-eight-answers.md)).

| | Junk hosts that an answer of 300 outlasts | One of 200 | Wrong tags that one of 16 outlasts | Answers of 300 that such a client reads |
|---|---|---|---|---|
| As now | 3 | 2 | 3 | 4 |
| Cancel at a lead of 32, not 64 | 5 | 2 | 3 | 6 |
| Committees may make three allowances, not two | 7 | 6 | 6 | 8 |

The first also cancelled an honest pair whose reports were only two apart. The second is H2 again in full: one token buys eight answers.

**An independent review** read the limit on a reply, and found no hole.

**A second independent review** attacked keeping in step, in the rehearsal, and found that it could use up a token whose present hosts were honest:

- The fix's test gave the gateway one large report from each host. Real ones come 32 output tokens at a time, so a paused gateway cancelled at 96 and then read the rest from both. That could no longer be sent, and 204 counted as waste. After two junk hosts the token was spent. Now what counts is fixed when the attempt ends. An accomplice gains nothing by that, since it could leave the rest unreported.
- A token's eighth attempt was cancelled too, with none to follow. It now need not keep in step.

The tests are `test_what_honest_hosts_report_after_the_cancellation...` and `test_a_tokens_last_attempt...`, which fail without these changes.
It also measured what a client gains by delaying the honest host's link: four answers of 300, where the limit on waste allowed two ([H2](bug-h2-one-token-bought-eight-answers.md)). The fix stays, since to lose an honest token is worse.
An honest pair whose attempt is cancelled so is also rested for 160 s, if the late reports miss the next batch ([N-worker-1](bug-n-worker-1-a-frozen-worker-rested-honest-pairs.md)).

**A third independent review** read those two changes, and found no hole. What can still leave after the end is always counted, and the last attempt's output counts in full.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
