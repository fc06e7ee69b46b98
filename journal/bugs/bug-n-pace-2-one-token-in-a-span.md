# N-pace-2: one token more or less in a measurement had homes' answers refused

**Status: fixed.**

**Found by** the maintainers, by running a test with other seeds.

**Showed.** `test_300_tokens_are_admitted_between_homes_50_ms_apart` passed only by its seed. With four of the next five, one of its 40 asks was refused as busy.

**Cause.** A pace is measured over 3.5 s, which at 0.24 s a token holds 14 tokens or 15. A span of 14 reads 0.25 s, and the gateway took the difference for queueing. Homes have less than that to spare.

**Fix.** Up to four spans in a row that agree to within one token are taken as one. A span that differs by more starts afresh, so a real slowdown shows as soon as before.

**Test.** The last in `tests/gateway/test_slow_pairs.py`. The test of homes now runs two of those seeds too. With this fix alone, eight further seeds passed, among them all four that had failed.
Since the deadline starts at acceptance, homes have a second or two more, and those two seeds pass without it.

**Cost.** A change of under one token in a span takes 14 s to show in full.
