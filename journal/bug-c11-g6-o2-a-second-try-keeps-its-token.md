# C11, G6 and O2 in the clients: a second try lost the token that the first was charged on

**Showed.** C11: two failed requests with one prompt and two seeds cost four credits. G6: a try that found no gateway on the roster was called free, and the next was charged again. O2: so was a try after a change of model.

**Cause.** The clients kept one answer for each prompt and model. They also took any try that ended without a request's error for one that its reader had left.

**Fix, in both clients.** Committees are kept by prompt, and answers by their whole query without the model. After a change of model the answer starts afresh, as a retry on the same token.
A try that cannot be sent ends each request with that reason, which is a failure if it was charged. An answer counts as abandoned only if something was sealed in that very try.

**Tests.** `tests/bugs/gateway/test_second_try.py`, `test_each_failed_request_continues_on_its_credit`, `test_a_second_try_that_is_cancelled_before_it_leaves_keeps_its_token`, and `web/test/client.test.ts`.

**Cost.** Memory for up to 1,024 unanswered questions, where it was 256.

**An independent review** ran O2's two halves together (`tests/gateway/test_new_model.py`): the real question against real gateways that stay, restart or die, with one opinion or two. None was charged twice. It also made the token outlast its process ([N-credit-3](bug-n-credit-3-a-second-run-paid-again.md)).
It ran the case once on real processes too. A try was stopped at 48 of 300 output tokens, an amendment changed the model, and the second try gave the new model's answer. The ledger held one record, with the first attempt written off.
