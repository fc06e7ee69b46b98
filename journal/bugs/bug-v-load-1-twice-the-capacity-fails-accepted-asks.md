# V-load-1, J-38: at twice the capacity, accepted asks can fail

**Status: fixed, but for a gap.**

**Found by** an independent test of f22a852b.

**How it showed.** At 44 asks a second for 100 s, two of six runs failed 560 and 865 accepted asks. Nearly all had been sent in the first 30 s. Six runs at 20 to 22 a second failed none.

**The cause.** We logged the gateway's view on each boundary, in a run that failed 14. The two large collapses were not caught again, but their tables fit this.

1. **A host's promise was for its newest partner alone.** At each new draw every host therefore promised an idle machine's pace. The median promise fell from 95 s to 41 while 923 answers were under way, and more came in. The gateway also moved 298 answers, to pairs that only seemed faster.
   Meanwhile each host ran passes with two or three partners. That explains the smaller batches and the longer waits. Churn and evictions decide when draws come, so one input had two outcomes.
2. **A host took its wait for a core to be none of its doing.** That is true of one host, but not of all together. So the aim of 60 s did not apply, and pairs filled until they promised 88.
3. **The lab made it worse.** Its clients poll on after they are done, on the same cores. In that run they grew from 4 cores to 10, at the cost of answers that had been accepted.

J-38's run was not kept, and we did not repeat it.

**The fix** is [a window for all](../decisions/a-window-for-all.md), which has the runs. No answer is moved to a host whose window is full.

**What it costs.** An advert has one more field. An idle network takes about ten usual answers a pair at once, and a larger burst is partly refused.

**Tests.** `tests/gateway/test_congestion.py` and `tests/volunteer/test_window.py`.

**The gap.** A first burst can be more than the machines can finish, if they share far fewer cores than they lend. `test_machines_that_overrate_themselves_take_no_more_than_they_can_finish` plays that with 24 volunteers on half a core, and is still expected to fail. A loss of processor during overload is [K-31](bug-k-31-slow-machines-fail-asks.md).
