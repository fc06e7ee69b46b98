# C12: a gateway destroyed a token that it never saw

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**Showed.** "Spent", in reply to the first poll, cost a token. `ask` then gave exit code 2, which is meant to be free.

**Cause.** A request took reasons from 40 up as a verdict on its token, whatever it had sent. `BadToken` was a kind of `BadInput`.

**Fix, in both clients.** Only a reply to a submission can condemn a token. To an ask, those reasons are a free refusal, and a charged request goes on asking. `BadToken` is a kind of `Failed`.

**Tests.** `test_a_run_that_costs_a_credit_does_not_exit_as_bad_input`, `test_another_try_continues_the_answer_and_on_the_same_token_if_it_can`, and the conversations in `vectors.json`.

**Cost.** A charged request that meets such a gateway fails at its deadline, and not at once.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
