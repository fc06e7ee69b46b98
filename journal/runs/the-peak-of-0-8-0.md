# The peak of 0.8.0

**Status: holds** for the commits of 0.8.0 that it names.

**The peak's goals are not met.** On mostly sound machines only the slowest 1% and one start missed. On badly starved ones nearly every figure missed, and the changes gained nothing but fewer refusals.

| The five minutes at 300 a second | Goal | [Mostly sound machines](#the-whole-peak-halfway-through-the-changes) | [Starved machines](#the-whole-peak-on-starved-machines) |
|---|---|---|---|
| Time stolen from the volunteers' machines | | 2.7% | 18% |
| Seconds to finish: typical, slowest 1% | 38 | 25.0, **44.7** | 36.7, **80.5** |
| The limit | | 18.0 | 18.9 |
| Refused; failed | 1%; 0.1% | 0.001%; 0 | **3.0%; 0.46%** |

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

## The whole peak, on starved machines

Commit b53310ec, which lacks only [one later change](../bugs/bug-x-speed-1-an-idle-pilot-refused-a-burst.md), ran on new machines of the same sizes, with the seed 95171. [The lab's tables](where-the-time-goes/last-of-0-8-0.md) are kept.

**These were the worst machines that we have had.** The volunteers' lost 18% of their time, and 30 of 97 over a fifth. Two gateways lost 44 and 46%, and one machine of the lab's clients 57%. None was left out, and the run was not repeated.

| Asked from | 20 to 320 s | 290 to 345 s, with the deaths |
|---|---|---|
| Asks; refused; failed | 89,052; **2,654; 399** | 18,963; **639; 34** |
| Seconds to finish: typical, 90%, slowest 1%, last | 36.7, 60.1, **80.5,** 101.1 | 39.1, 57.4, **75.5,** 96.7 |
| To the first token, slowest 1% | **32.0** | **38.7** |

No answer was wrong, no charge was lost or doubled, and no honest machine was evicted or wrongly suspended. **1.22% of askers were linked,** since six gateways took questions. The checker found three late starts, and one wait of 2.7 s to save a ticket.
Every failure was a missed deadline. That one machine of clients had 2,115 of the refusals and 119 of the failures. The others' 539 and 280 are 0.6% and 0.33% of their asks.

| Stolen from the worse host's machine | Under 10% | 10 to 20% | 20 to 30% | 30 to 40% | Over 40% |
|---|---|---|---|---|---|
| Requests with one attempt | 13,438 | 24,439 | 17,099 | 8,554 | 6,336 |
| Seconds to finish: typical, slowest 1% | 29.1, 56.0 | 32.7, 61.2 | 38.0, 72.4 | 45.8, 80.0 | 63.1, 87.0 |

### Beside f22a852b

The release then played the first 140 s of the same asks on the same machines, which lost 16% of their time ([its tables](where-the-time-goes/f22a852b-beside-it.md)). It is one turn each. The release's load ended sooner, which favours its last asks, and the other federation's idle processes ran beside its first 29 s.

| The 28,400 asks from 20 to 115 s | f22a852b | b53310ec |
|---|---|---|
| Refused | 6.0% | **0.9%** |
| Accepted, and failed | 31 | **47** |
| Of those, never moved or retried | 8 | **25** |
| Seconds to finish: typical, slowest 1% | 37.1, 75.1 | 34.5, **78.7** |
| To the first token, slowest 1% | 21.9 | 21.7 |

**So on starved machines the changes trade refusals for a longer tail, and perhaps for more failures.** Two likely causes were not tested apart. Answers are moved less readily. And a question that waits out a busy gateway has less time left: over the five minutes, 2.8% of those that waited over 8 s failed, and 0.3% of the rest. But many of those may have been the starved machine's clients.

## What stands in the way

1. **Stolen time, at each of 1,824 exchanges.** The slowest 1% waited 41 s for their partner's frames, and spent 4 s in the engine. At a tenth stolen, a bare loop suffered [over half as much](#a-third-of-the-peak-before-any-change). Only fewer exchanges or other hosts can help, and [choosing other hosts lets colluders read more](../decisions/slow-pairs-against-the-others.md).
2. **Admission has too little margin on a starved pair.** Half of the failed answers had over 250 of their 300 tokens. Nothing lets some finish first ([K-31](../bugs/bug-k-31-slow-machines-fail-asks.md)).
3. **A starved gateway's one main process.** The gateways turned away 92,000 polls, and the offer took 13 s at the p99. Its [profile is flat](../decisions/a-burst-at-the-gateways.md), so only several such processes would help.
4. **A gateway's death** still pauses its answers for 9 to 11 s at the median.

**Wrong guesses.** That the first full run showed the changes' gain: most of it was the machines'. And that priorities or the interpreter's lock made the exchanges slow.

All the runs took 720 core-hours.
