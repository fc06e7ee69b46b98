# The time of one exchange

**Status: holds.**

## The problem

An answer is about 1,840 exchanges in lock step, so a millisecond in each costs it 1.8 s. [At the peak](../runs/where-the-time-goes.md#the-third-run) a typical answer waited 5.7 s for its partner beyond the line and the engine, and the slowest 1% waited 36 s. Volunteers waited for a core as long as they computed, on machines that were only 42% busy.

## How it was measured

Sixteen real volunteers held eight answers on each pair, 20 ms apart through a tunnel, with a played gateway. Each noted when it sent each frame, and what its thread was doing. We then followed each pair's longest chain backwards, so that only work that held a frame up is counted. Every answer was exact.
The machine was a virtual AMD EPYC whose other cores were busy, and equal runs differ by up to a fifth. The rig and all variants are in commit dec42817, which is in the history but not in the tree.

| Milliseconds beyond the line, on five cores that were two fifths busy; one run each | 1eab4d29 | With instants of its own |
|---|---|---|
| Writing, the tunnel, waking and waiting for a core | 0.37 | 0.28 |
| The engine: running, beginning passes, ending steps, checks | 0.48 | 0.45 |
| Reading, with TLS | 0.13 | 0.11 |
| Stopped for an instant, or serving one | 0.18 | 0.12 |
| Messages and ticks | 0.06 | 0.04 |
| **All** | **1.18** | **0.97** |

The first column's tunnel carried connections, and the second's packets. By packets, 1eab4d29 took 1.19 in all.

## What each change gains alone

| Change | Measure, in turns | Without | With |
|---|---|---|---|
| Each volunteer has instants of its own | Milliseconds beyond the line, on four cores | 1.52, 1.31, 1.66 | 0.94, 0.99, 0.98 |
| | Seconds that the hosts' threads waited for a core | 20, 20, 25 | 6.5, 7.0, 9.5 |
| [A pause is not taken for loss](../bugs/bug-r-10-starved-pairs-turned-to-datagrams.md) | Milliseconds, with the tunnel stopped 3% of the time | 1.68, 1.73, 2.45 | 1.43, 1.42, 1.46 |
| A pass ends with its lots | Exchanges for an answer, at a batch of about 8, counted | 1,859 | 1,832 |
| | At about 24 | 1,928 | 1,831 |

**Instants of its own.** The [slot scheduler's](a-dealers-clock.md) instants were the multiples of 24 ms on the machine's clock. So all volunteers of one machine woke, read, wrote and began to deal together. Each now draws one of twelve phases as it starts. A dealer learns as little as before. It gains nothing for a volunteer that has a machine to itself.

**A pass ends with its lots.** A first token takes ten exchanges and a later one six, and a pass lasted as long as its longest turn. So each newcomer added four exchanges to every answer on its pair, and most where batches were largest. The longer turn now goes on into the next pass. Its own first token comes about two exchanges later. No check is moved past another: the step before it has no spare turns, so it is checked in the pass in which that turn begins.

All three together, with `bench federation --real --volunteers 12 --rate 2.2 --seconds 75 --cheaters 0 --churn 0` on six cores that also ran every server. Nothing was refused, failed or wrong.

| Seeds 11, 12 and 13, in turns | 1eab4d29 | With the three |
|---|---|---|
| Seconds to finish, median | 23.4, 23.1, 23.3 | 22.5, 22.9, 23.1 |
| Slowest 1% | 24.7, 24.6, 24.6 | 23.6, 24.3, 24.4 |
| First token, slowest 1% | 4.28, 4.28, 4.29 | 4.25, 4.22, 4.31 |
| The volunteers' core-seconds for an answer | 0.63, 0.57, 0.56 | 0.51, 0.57, 0.58 |

So on sound machines it is 1 to 4%, and no processor time. That benchmark is on loopback, where no pair uses datagrams, and only 12 volunteers share its cores.

## Tried, and left out

These had one run each, with instants of their own, on three cores that were two thirds busy. The machine's speed drifted, so each figure is the milliseconds beyond the line, over the core-seconds of an answer. With no further change that was 2.14.

| Idea | Result |
|---|---|
| A slice of 0.3 ms for the host's thread | 1.96 |
| Dealing at a niceness of 10, as a batch job | 2.06 |
| Dealing as a batch job with a slice of 20 ms | 1.73. On four cores 1.60, against 1.56 without |
| Dealing only on idle cores (`SCHED_IDLE`) | 1.76. On 32 virtual machines at the peak's load, treated in turns by halves, an exchange took 12.38 and 11.76 ms, against 12.11 and 11.84. And a dealer that is put off while it holds the interpreter stops its host |
| Dealing on the host's thread | 2.09 |
| No stop before an instant | 1.89. It would give a dealer its clock back |
| Cubic for the partner's link, in place of this machine's BBR | 0.98 ms against 0.97. With packets of 1,500 bytes, 2.16 against 1.83 |

These were not built, since the chain bounds what they could gain:

| Idea | At most |
|---|---|
| Dealing in a process of its own | The dealing thread runs 3% of the time, so few exchanges meet it |
| Hashing an ended step after the frame has gone | 0.04 ms, or 0.08 s an answer |
| Laying out the next pass one exchange ahead | 0.05 ms |
| Preparing a newcomer's first step between frames | 0.01 ms |

**Wrong guesses.** That the interpreter's lock and the kernel's priorities made the waits: it was the shared instants. That BBR's pacing held frames of several packets back: it was our own tunnel's cost for each packet.

## What stands in the way

Of the millisecond that is left, the kernel's arithmetic is 0.22, and writing, waking and TLS are about 0.35. The rest is Python, in pieces of under 0.07.
On virtual machines that lost 12% of their time, a bare exchange of frames with no product took 2.1 to 2.5 ms beyond the line, where the hosts of 1eab4d29 took 3.9 to 5.3. No change in a host removes that part. Only fewer exchanges would.
