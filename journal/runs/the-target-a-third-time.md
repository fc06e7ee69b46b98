# The target, a third time

**Status: superseded.** It is of code from before 0.7.0.

The [two earlier runs](the-target-again.md) met the goals for time, but linked too many askers, and neither was both five minutes long and whole. This run had to show
everything at once, so it held 300 a second for 370 s, and then went on through the deaths. [The figures](results-up-to-0-5-0.md#the-target) are with the other past runs.

## Four open gateways, and not five

[A batch must hold 130 questions](../decisions/linking-at-the-peak.md) for linking to stay under 1%. With four gateways and `batch_s = 1.75` it held 162, and the attacker linked 0.88%, where
guessing links 0.73%. We expected a gateway's busiest process to take 46% of a core. It took 53 to 70%, because answers took longer, and a gateway's work follows its polls.

We also expected the fifth gateway to take over from the dead one. It never did: a silent gateway stays on the roster for 60 s, so that a restart does not cost it the epoch, and
clients prefer an open gateway to one that stands by. The other three carried 100 requests a second each, at about 90% of a core. Nothing failed, but first tokens were late.
A client that found an open gateway dead could count the first in line as open. We have not built that.

## Why it was slower

The median answer took 47 s, where it had taken 38. The rehearsal at 60 a second had shown the same: 52 s, where it had taken 40. Roles whose work had hardly changed cost more too.
An issuer's core-seconds for an answer rose by 27% at the target and by 47% in the rehearsal, and the most time stolen from a volunteer's machine rose from 10% to 25% in the rehearsal.

Before the large run we played 68bf59e and f190163 side by side on four virtual machines, each with four volunteers on four cores, at 20 ms.

| Machine | Median seconds, before and after | Core-seconds, before and after |
|---|---|---|
| 1 | 42.2, 41.2 | 2.56, 2.66 |
| 2 | 39.2, 38.2 | 2.12, 2.30 |
| 3 | 46.2, 46.2 | 3.08, 2.81 |
| 4 | 49.2, 49.2 | 2.80, 3.35 |

So the machines differ by as much as the runs did, and the two versions do not. The 18% that [the twin generators](../decisions/twin-pcgs.md) save in `bench engine` does not show here either.

Afterwards we ran c2e55cf, the commit of the earlier runs, and 18bf196 at the same time on the same 20 machines, each with 140 volunteers at 17 requests a second over a real network.
Both finished all 1,870. Their medians were 39 s and 38 s, both had a p99 of 52 s, and an answer cost 2.47 and 2.16 core-seconds in the steady window. So we put the slower run down to its machines.
