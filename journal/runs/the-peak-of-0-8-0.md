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
