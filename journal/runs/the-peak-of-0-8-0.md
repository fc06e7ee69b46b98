# The peak of 0.8.0

**Status: holds** for the commits of 0.8.0 that it names.

## The questions

One machine carries 20 answers a second, fills no gateway, and loses no time to a hypervisor. So it cannot answer these.

A third of the peak, with one open gateway, is the least that answers the first three:

1. Which rule refuses each ask, and which wait makes each start late?
2. Does a bare exchange between two starved machines take as long as the hosts'? If so, no change to a volunteer can shorten the tail.
3. How long does a machine stay starved? Pairs are made for five minutes.

The whole peak answers the others:

4. Does it meet its goals now, also through the joint deaths?
5. What gives way first when the load rises further?

## A third of the peak, before any change

The product was 1eab4d29, on 62 virtual machines with 379 cores, 20 ms apart. It had 832 volunteers, 26 to a machine of eight cores, and 15,000 idle askers. Asks came at 60 a second for 15 s, and then at 100 for 150 s, with the peak's bursts, churn and cheaters. [The lab's tables](where-the-time-goes/a-third-of-0-8-0.md) are kept.

**These machines were far kinder than [the last run's](where-the-time-goes.md#the-third-run).** The volunteers' lost 3% of their time to their hosts, and the worst 12%, where they had lost 12% and 42%.
None of 15,000 asks was refused or failed. They took 25.3 s typically and 36.6 s at the p99, against a limit of 18.0. One start was late, for a reading of 0.82 s. So the first question got no answer here, and **runs on different days cannot be compared.**

Two gateways were open, at a quarter of a core each. So a batch held 93 questions, and **1.5% of askers were linked.**

**The machines' share of an exchange.** Beside the volunteers, a bare Python loop on each two machines sent 1,000 bytes to and fro.

| Milliseconds an exchange | The bare loop | With real-time priority | The hosts on that machine |
|---|---|---|---|
| Under 3% stolen | 10.3 to 10.8 | 10.3 to 10.8 | 11.6 to 12.5 |
| 10 to 13% stolen | 11.5 to 12.5 | 11.4 to 12.4 | 12.9 to 15.3 |

So a sound host adds about 1.4 ms, half of it in the engine. A starved machine adds about 2 ms that no program can avoid, and also doubles the host's own part.

**Priorities do nothing.** Half of the machines ran every thread but the main one as `SCHED_IDLE`, and then the halves were swapped. One half took 12.38 ms so and 12.11 without, and the other 11.76 and 11.84.

**Starvation half lasts.** A machine's stolen share was correlated with itself by 0.90 after 5 s, 0.57 after 30 s, and 0.46 after two minutes.

## The whole peak, halfway through the changes

Commit 270aabc7 ran on the default rules, with [the last run's machines and load](where-the-time-goes.md#the-third-run) and the seed 111. That is 157 machines with 1,120 cores, 2,522 volunteers and 45,000 idle askers. A gateway, two seats and 5% of the volunteers died at 320 s. [The lab's tables](where-the-time-goes/first-of-0-8-0.md) are kept.
The volunteers' machines lost 2.7% of their time, and the worst 43%. None was left out.

| Asked from | 20 to 320 s | 20 to 290 s, which the deaths spared | 290 to 345 s |
|---|---|---|---|
| Asks; refused; failed | 88,094; 1; 0 | 77,573; 0; 0 | 19,927; 31; 0 |
| Seconds to finish: typical, slowest 1% | 25.0, **44.7** | 24.8, **42.9** | 27.2, 46.6 |
| To the first token, slowest 1% | 8.3 | 7.3 | **23.0** |

No answer was wrong, no charge was lost or doubled, and 0.67% of askers were linked. **One start was late,** by 0.24 s. The dead gateway's answers paused for **9.3 s** at the median.
The p99 of each 15 s was 32 to 34 s from 30 to 105 s, and up to 51 s later. Of the slowest 881, 563 had a starved host.

## Beyond the peak

The same commit and machines were then asked 450 a second for 50 s, and 600 for 50 s ([the tables](where-the-time-goes/beyond-the-peak.md)).

| Asked a second | Finished a second | Refused | Failed | Seconds to finish: typical, slowest 1% | To the first token, slowest 1% |
|---|---|---|---|---|---|
| 450 | 446 | 0 | 0 | 27.7, **66.9** | 7.5 |
| 600 | 578 | **2.5%** | 0 | 34.4, **65.8** | **13.0** |

**Nothing collapsed at twice the peak.** These gave way, in order:

1. **Starved hosts, at once.** With batches of 14 their answers took 70 s. Only 244 polls were passed over for a slow pair.
2. **The gateways' main processes,** at up to 91% of a core. Four starts were late, each because its gateway acted 0.8 to 1.0 s after the boundary.
3. **The lab's own clients.** One of their 18 machines had 724 of the 731 refusals, and one answer that ended 91.0 s after it was accepted. So the run does not show where the product would refuse.
4. **The volunteers' cores,** which were 65% busy on average, and 82% at most. The seats took 58% of a core.

**This run's accounts were not checked.** We stopped the machine that reads the books before it had testified, and so also lack 620 of the 67,500 asks. No other answer was wrong.
The checker named 12 volunteers as suspended without cause. Each of those four rests came within 0.3 s of a noted lie by one of its parties, presumably in an ask that we lack.
