# N-credit-2: two wrong tags from two pairs use up a short answer's token (open)

**Showed.** An answer of 16 output tokens met two hosts that each gave a wrong tag, and was told that its token buys no more. By arithmetic, release 0.2.0 survived seven.

**Cause.** What follows a wrong tag in a reply is sent in vain, and since [H2](bug-h2-one-token-bought-eight-answers.md) the spare is no longer than the answer.

**Why it is open.** A gateway cannot check a tag, so each wrong tag that it forgives is one more free answer for a client that lies. To give output back on the judges' verdict would be sound, but needs a new step in the meter, and was not built.
Since [N-credit-1](bug-n-credit-1-one-bad-machine-used-up-a-token.md), one host cannot give both at one gateway. Each that does is open to eviction.

**Test.** The last of `tests/gateway/test_setbacks.py`, an expected failure.
