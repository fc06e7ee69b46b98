# N-credit-4: an answer was moved to slower pairs, and missed its deadline (open)

**Showed.** Seed 92400661 of the simulator has no fault. Its first pair would have finished in about 70 s. The gateway moved the answer twice, to pairs that were slower, and it failed at its deadline with its token still good.

**Cause.** A gateway moves an answer that would take over 60 s, and takes a pair that it has not measured to be as fast as the median, or as its round trips suggest. It does not weigh the risk that the guess is wrong. The test below fails in 0.2.0 too, and the seed fails without the fix of H5.

**Why it is open.** To move only on a measurement would end it, but would change the times of slow answers, which there was no time to measure again. No fix was built.

**Test.** `tests/bugs/gateway/test_moved_too_far.py`, an expected failure.
