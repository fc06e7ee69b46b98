# J-30, J-31, J-32: a late gateway stayed late, and overloaded servers do less than their best

**Status: fixed, but for a gap.**

**Found by** an independent test of f22a852b.

**How it showed.** A gateway that was offered 273 questions a second left 78% of its polls unanswered, and failed 27 answers a second. [Later runs](../runs/where-overload-goes.md) did not repeat that. We met it again while other work took half of the main process's time: of 757 questions a second it finished 6, and answered 1 poll in 170.

**Cause.** A core that is late drops polls. A newcomer whose poll was dropped has no refusal, so it asks again every second for 25 s. Then 750 questions a second are 20,000 polls, and merely to decode and drop them keeps the core late.

**Fix.** Once the core has been late for three pings in a row, its workers refuse newcomers themselves, with a wait of 2 to 8 s (`gateway/pulse.py`). Retries, accepted questions, fetches and 32 newcomers a second from each worker still go to the core.

**Cost.** Those refusals are not in the gateway's totals.

## At five times the capacity

By `bench gateway` and `bench front`, on four cores of a machine whose others were busy. Each figure is one window, of 25 s for the gateway and 10 s for the others.

| Process, and its share of a core | Its best, a second | Overloaded | Accepted, and failed | Then, at a low load |
|---|---|---|---|---|
| Gateway, 0.45, offered 750 | 140 to 180 | accepted 141, 126; finished 123, **77** | 0 | No later ask was refused |
| Gateway, 0.27, offered 900 | about 70 | finished 60, **43**; 4 and 6% of polls unanswered | 0 | |
| The same before | | finished 74, **47**; 4 and **35%** unanswered | 0 | |
| Worker, 0.29, offered 17,000 | 3,100 to 3,200 | 3,077, 3,189 | | In full after 2 s |
| Relay, 0.29, offered 21,000 | 3,825 in that run, and 4,305 in another | 3,766, 3,963 | | In full after 2 s |

The collapse needs a long spell of lateness, which only other work on the same core brought about: once for the old code, and once for the new without this fix. With it, a run among the same work finished 85 and 69 a second, on a little more of the core. That is no controlled comparison.

**J-31** was the benchmark's, as suspected. With three cores for the callers, a relay to which 14,000 came at once served 8,100 a second from 10 to 20 s, and 11,500 from 30 to 40 s, which took 86% of its core. The relay's code is unchanged.

**The gap (J-32).** An overloaded gateway misses 90% of its best. Its intake lets in all that its spare time pays for, and then none until those have finished, so the rate swings. A cap on the rate of offers while it refuses should damp that, and is not built. The relay's worst figure is 87% of its best. The registry was not measured again.

**Test.** `test_a_core_that_stays_late_is_spared_a_crowd_of_newcomers_and_nobody_else`, in `tests/gateway/test_server.py`. The bugs had no scripts.
