# T-clients-22: `serve` missed a hang-up, and the retry paid again

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** `serve` stalled for 3 s around a program's timeout. The same request then cost a second credit. T-review-1 is the same bug.

**Cause.** Python 3.11's `asyncio.wait_for` drops a cancellation that comes in the same turn as the result.

**Fix.** `asyncio.timeout` replaces it in the product, the lab and the tools, and the linter bans it there. Tests may keep it, since nothing cancels them. The two uses that were reported in the issuer and the judge are `Condition.wait_for`, which has no such fault.

**Test.** `test_a_hang_up_that_comes_with_a_line_from_the_agent_is_not_missed`, in `tests/client/test_serve_truly.py`.

**Cost.** None.
