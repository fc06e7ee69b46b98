# O7: an ask that nobody accepted hangs for 88 s, and gets no hint

**Showed.** 17 asks in the outside check. One was refused 68 times, and its asker was told of none.
At e15d0f4 there were 18. One had been charged without hearing of it, so its second try did not count as a retry, and hung for 88 s too.

**Cause.** If the gateway changes while a submission is undecided, the request counts as charged, and a charged request swallows every refusal (`client/request.py`).

**Test.** `test_a_request_that_nobody_accepted_is_told_when_to_come_back`, in `tests/bugs/outside/test_lost_answers.py`.

**Open.** Not reached. Suggested: let a gateway say from the ledger whether the token is charged. Then refuse with the hint, or treat the ask as a retry.
