# C11: `serve` forgot a failed request's credit

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**Showed.** Two failed requests with one prompt and two seeds, each tried again, cost four credits and not two.

**Cause.** The clients kept one unfinished answer for each prompt, so the second request took the place of the first.

**Fix, in both clients.** Committees are kept by prompt, and answers by their whole query.

**Tests.** `tests/bugs/clients/test_credit.py::test_each_failed_request_continues_on_its_credit`, and `web/test/client.test.ts`.

**Cost.** Memory for up to 1,024 unanswered questions, where it was 256.

**An independent review** also made the token outlast its process ([N-credit-3](bug-n-credit-3-a-second-run-paid-again.md)).
