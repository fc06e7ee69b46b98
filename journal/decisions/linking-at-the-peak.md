# Linking at the peak

**Status: holds in part.** See [every pair works](every-pair-works.md).

**The problem.** On 2,500 volunteers with five open gateways, the attacker linked 1.7% and 1.5% of askers, where guessing within a batch links 1.1% and 1.0%. The goal is 1%.
In simulation it does no better than guess. So there were two things to explain: the level, and the excess.

**The excess was our own instrument.** We first looked for it among the retries, and found nothing that could carry it. The tap that notes each attempt's start went through the gateway's
table, which is in order of arrival, and read the clock for each. So a batch was stamped in that order, over a millisecond or so. Its questions really leave shuffled. The records of those
runs are gone, so we made up passages at 300 a second and gave them to the same scorer. The tap now follows the messages as they leave: dd13741, "Time a fleet's passages in the order in which questions leave".

| Made-up passages | Askers | Linked | Guessing |
|---|---|---|---|
| Five gateways, stamped 10 µs apart in order of arrival | 35,924 | 2.13% | 1.13% |
| Five, in the order of leaving | 35,924 | 1.19% | 1.13% |
| Four | 36,014 | 1.02% | 0.90% |
| **Four, with a batch every 1.75 s** | 71,995 | **0.84%** (0.78 to 0.91) | 0.77% |
| Four, every 1.875 s | 71,995 | 0.75% | 0.72% |

What is left over guessing is the luck of the best of twenty attacks.

**The level is the size of a batch.** A relay knows its client's gateway, and so does a host, so nobody hides beyond one gateway's batch.
The rule is that **rate × `batch_s` ÷ open gateways must be 130 or more**. At the target that is four open gateways and `batch_s = 1.75`, with a fifth standing by.
With the real cores of clients and gateways on a made-up clock, that links 0.78% (0.66 to 0.92) of 18,708.

Three gateways at 1.5 s would do as well, but five each took 37% of a core, so three would pass the limit of 60%. A batch of 1.875 s leaves only 125 ms for a late timer, within the 2 s that batching may add.
The default stays 1.5 s: a federation with one open gateway gains nothing by waiting, and each retry would take an eighth of a second longer.
