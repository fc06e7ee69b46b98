# The fixed tick, against two mixes

**Status: holds.**

**The problem.** Batching may add 2 s. Within that, an observer may link 1 asker in 100 at 300 questions a second,
and 1 in 8 at 0.3. The tick was chosen on paper, and the literature on mixes prefers other designs.

**Tried.** Three rules for when a gateway lets a question go, under the real attacker (`docs/anonymity.md` at 6005435): a fixed
tick; a threshold mix, which waits until so many have come; and a Poisson mix, which delays each at random. The model has
only times, two gateways and 200 pairs. Cover arrives at random. At 1.5 s it agrees with the real cores: 0.76% against
0.82% and 0.96% in two runs, by arrival alone. *Spread* means that each batch is [dealt evenly over the pairs](what-the-attacker-found.md).

![Link rate against delay](batching.png)

    .venv/bin/python -m tests.anonymity.study batching    # at 07cc82e

Each design's best setting whose 99th percentile of delay is about 2 s or less:

| | 300 a second | 0.3, no cover | 0.3, with 12 of cover |
|---|---|---|---|
| **Tick of 1.5 s, spread** | **0.76%** (0.60 to 0.98) | 87.0% | **10.9%** (9.7 to 12.3) |
| The same, first free candidate | 2.17% (1.87 to 2.51) | 87.1% | 14.1% (12.7 to 15.6) |
| Threshold, spread | 0.96% (0.77 to 1.20), at 200 | none: even 2 take 30 s | 12.5% (11.2 to 14.0), at 8 |
| Poisson, mean 0.43 s | 2.58% (2.26 to 2.95) | 92.7% | 29.2% (27.3 to 31.1) |

**Why the tick.** A limit on the longest delay favours a rule that uses all of it. The Poisson mix spends its allowance
on a tail, so most questions leave within half a second, and the first start after an arrival is a good guess. It has
no batch to spread, either, but it loses to the unspread tick as well. The threshold mix comes close, but only with a
threshold tuned to the load: 200 at the peak and 8 on a quiet day. Its delay has no bound, and with a timer added it is a
tick. The model also flatters it, since this attacker does not count arrivals to find where one batch ends.

**No design helps a quiet day without cover.** A threshold of 8 reaches the goal there, with a delay of 77 s.

**A wrong result on the way.** The first plot had the tick at 3.7%, and at 100% without cover. The assignment solver
broke ties in the order of the lab's lists, which was the order of arrival. Ties are now broken at random, and a test
holds that.

The mixes came in c290f75, "Time a beat's reply from before its work; test what a relay and an observer can tell".
They were never in the gateway, and were last in `tests/anonymity/mixes.py` at 07cc82e.
