# G9: batching can pass 2 s, and its gauge cannot show it

**Showed.** With writes of 0.75 s and 1.75 s, committees started after 2.25 s and 4.75 s. The gauge said 1.5 s.

**Cause.** `gateway/batch.py` stops measuring at the first boundary. The attempt then waits for its debit, and for another boundary if a write is under way.

**Test.** `test_the_reported_wait_for_a_batch_is_the_wait_until_the_committee_starts`, in `tests/bugs/gateway/test_request.py`.

**Open.** Not reached. Suggested: measure to the committee's start, in `Core.saved`, and shorten the batch until the 2 s hold.
