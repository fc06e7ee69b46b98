# V-clients-4: a retry paid again if its first try was still waiting

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A program sent `serve` a request with a seed, and the same again while the first still waited to be hidden. Both left, for two credits.

**Cause.** A retry shared an answer only if that had left, and nothing looked again once it had.

**Fix.** Equal orders with a seed share one answer from the start, and it is taken back only when its last reader goes. Orders that would wait differently, as one with `--now` does, each wait for themselves. The first to leave takes the others over (`Readers`, in `blindpair/client/answer.py`).

**Cost.** None on the wire. A retry with no seed still pays again ([N-credit-8](bug-n-credit-8-a-retry-before-the-hang-up.md)), even [if it is numbered](bug-w-clients-5-a-retry-was-given-another-sample.md).

**Test.** `tests/client/test_retries.py` holds the first question back until the second has come.

**The first script** passes, and so does its control. It needs luck to show the bug.
