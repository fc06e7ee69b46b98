# N-pace-7: hosts refused what they had time for

**Status: fixed.**

**Found by** a benchmark in which half of each processor was taken, and 89% of asks were refused.

**Cause.** A host took all of a token's time beyond its round trips to grow with its load, and added half. So with 50 ms of jitter in each token, one answer filled a pair.

**Fix,** taken from [the unreleased work](../decisions/the-unreleased-work.md). Only twice the time that a host spends in its engine counts as load. The rest is promised as it is, for any number of requests. The meter remembers 18 tokens at most, so that a fast past does not hide a slow present.

**What failed.** A slow pair then no longer told the registries that it was full, since that went by the slope alone. An existing test showed it.

**Test.** `test_300_tokens_are_admitted_between_homes_50_ms_apart`, with seven exchanges. The benchmark was not run again.

**Cost.** Two readings of the clock for each exchange.
