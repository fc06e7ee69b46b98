# A window for all

**Status: holds.**

**The problem.** At twice the capacity of 32 cores, some runs failed half of the accepted asks ([V-load-1](../bugs/bug-v-load-1-twice-the-capacity-fails-accepted-asks.md)). Each host judged only its own load, though all shared the cores.

## The rule

Each host compares its pace of the last two seconds with an undisturbed machine's, at the same batch. Call that ratio its speed. It then has room for (`volunteer/pace.py`):

- half of the answers that it hosts, times its speed. That is the work that it is seen to finish;
- and ten more, times the cube of its speed, to find out whether it can do more;
- less what is left of the answers that it has, from all gateways and with all partners.

A sound machine always has room. On a full one the speed falls as the load rises, so the window closes by itself. Dealing shares the process, so it shows in the same pace: even on starved machines, an answer waited at most 0.04 s for its dealers, on average.

A gateway takes its share of the **median** host's room, for each pair, less the answers that it has yet to send (`gateway/congestion.py`). When that is used up, it refuses newcomers whichever committee they name. Retries are never refused for it. Each pair's own promise still applies.

## Options

| Option | Result |
|---|---|
| Each pair refuses by its own window | Not built. Pairs that lose time to their hosts would be passed over at the peak, and colluders would get their questions |
| The hosts' wait for a core, from the kernel | Not built. It misses stolen time, and any wait at the partner |
| Refuse as "busy" | Not built. Clients would scatter to standby gateways, which have the same hosts and smaller batches. "Unavailable" also gives an ask three polls |
| A window for the newest partner alone | At each new draw it saw no work done, and refused 424 of 425 asks while the pace was good. That showed us the bug's cause |
| Whole answers count, and not what is left of them (629dd965) | At twice the capacity: none failed, 17.5 a second, 49 s typically. But on a made-up clock, five times the capacity filled the window in 10 s, and nobody else got in for 30. Refusals outlasted the surge |
| The round trip to each partner as its own measure | One that was first timed under load seemed 25 to 47 ms away, on a line of 20. That excused a pace half as slow again |
| **What is left, over all partners, by the shortest round trip to any** | Chosen |

On a made-up clock, with four pairs that share cores (`tests/gateway/test_congestion.py`):

| | Without the window | With it |
|---|---|---|
| Twice the capacity: seconds to finish, typical and last | 65, 72 | 44, 51 |
| Five times | 80, 83 | 48, 54 |
| Questions that one boasting pair of eight gets, of 480 asks at four times | 138 | **17** |

## On 32 cores

80 real volunteers, 20 ms apart, with churn and cheaters, as in `blindpair bench federation --real --volunteers 80 --churn 1 --rate RATE --seconds 100`. For "a quarter", all volunteers were pinned to 5 cores after 40 s; they had used 17 to 19. The runs at 110 lasted 80 s. No answer was wrong in any run.

| Asks a second | Commit | Finished | Failed | Refused | Answers a second | Volunteers' cores | Finish: typical, p99 |
|---|---|---|---|---|---|---|---|
| 20 | f22a852b | 1,942 | 0 | 58 | 18.2 | 19.1 | 40, 54 s |
| The same seed | 629dd965 | 1,973 | 0 | 27 | 17.7 | 18.6 | 36, 49 s |
| 20 | Chosen | 2,000 | 0 | 0 | 19.9 | 19.1 | 33, 44 s |
| 44 | f22a852b | 1,269 | **14** | 3,117 | 13.6 | 14.7 | 66, 87 s |
| The same seed | 629dd965 | 2,015 | 0 | 2,385 | 17.5 | 16.2 | 49, 69 s |
| 44 | f22a852b | 1,670 | 0 | 2,730 | 17.0 | 15.4 | 46, 63 s |
| The same seed | Chosen | 2,193 | 0 | 2,207 | 20.0 | 16.9 | 44, 59 s |
| 44, then 10 | Chosen | 1,812 | 0 | 2,788 | 14.2 | 14.8 | 46, 67 s |
| 110 | f22a852b | 1,632 | **1** | 7,167 | 10.5 | 10.7 | 62, 82 s |
| 110, then 10 | Chosen | 1,691 | 0 | 7,309 | 9.7 | 10.7 | 66, 79 s |
| 20, a quarter | f22a852b | 902 | 0 | 1,098 | 5.9 | 5.0 | 62, 82 s |
| The same seed | Chosen | 1,062 | 0 | 938 | 6.7 | 5.0 | 44, 68 s |
| 20, a quarter, on a machine that also lost 400 s to its host | Chosen | 542 | **1** | 857 | 4.8 | 4.9 | 71, 88 s |

After the surge of 44, no ask was refused. Each row is one run, where ten were wanted. Runs differ by a fifth in what an answer costs, so single pairs say little about the rate.

**The lab takes the rest of the rate.** Its clients run on the same cores, and a refused one still replays the model and polls. They took 4 cores at 20 a second, 9 at 44, and 14 at 110, where their replays also queued for up to 45 s. For each core that the volunteers had, the chosen rule gave 92% of its best rate at 44, and 87% at 110.
So we also gave the clients 17 cores of their own, and 50 volunteers and the servers the other 15:

| Asks a second, for 70 s | Finished | Failed | Refused | Answers a second | Finish: typical, p99 |
|---|---|---|---|---|---|
| 13, about the capacity | 919 | 0 | 0 | 13.3 | 29, 39 s |
| 69, then 6 | 1,226 | 0 | 3,711, the last 6 s after the surge | 13.6 | 45, 60 s |

**Three runs on a machine whose own host was overloaded** came before the last change, and had no turn of f22a852b beside them. Its processors waited 1,369, 870 and 434 s for their host's.
At 44 a second the volunteers sank to 6 cores after the window had filled, the servers starved too, and **528 of 855 accepted asks failed.** At 20 none failed, and 44% were refused. At five times the capacity 15 of 803 failed.

**Three further turns,** at 44 a second for 100 s, had b53310ec against f22a852b. The release collapsed in two, and the window in none. Stolen time was heavy and uneven, so the rates are rough.

| Seed | Finished: f22a852b, b53310ec | Failed | Answers a second | Finish, typical | Core-seconds stolen |
|---|---|---|---|---|---|
| 71101 | 1,212; 1,532 | 0; 0 | Not measured; 13.4 | 61; 50 s | 282; 219 |
| 71102 | 334; 1,341 | **1,272;** 0 | 1.1; 11.1 | 81; 52 s | 184; 182 |
| 71103 | 707; 2,016 | **880;** 0 | 5.3; 17.7 | 81; 45 s | 61; 4 |

## On 10 cores

With 24 volunteers, and all with the window.

| | Accepted | Failed |
|---|---|---|
| 20 homes, 50 ms apart (`bench homes`). None was refused, and the p99 was 73 s | 192 | 0 |
| At the capacity, the volunteers are stopped for 30 ms in every 40; two runs of earlier windows | 405, 407 | **1,** 0 |
| At twice the capacity, the volunteers are pinned to 2 cores | 417 | **17** |
| At the capacity, all nodes are stopped for 30 ms in every 40. With f22a852b and another seed, 326 of 442 failed | 362 | **165** |

In the last, clients also take their gateway for dead, and move.

## On 2,500 volunteers

At the peak, 1 of 88,094 asks was refused, and not by the window. In a rise to 600 a second none failed, and the typical answer took 35 s. A few starved pairs still took batches of 14, at 70 s an answer.

## What it cannot do

- **A first burst.** Until an answer runs, a shared core and a free one look alike. So an idle network takes ten answers a pair, and up to twice that by the time that the first have been timed. Machines that cannot finish so many in 90 s fail them. A smaller window would refuse bursts on sound machines, [as this one did at first](../bugs/bug-x-speed-1-an-idle-pilot-refused-a-burst.md).
- **A dealer's lossy line** [does not show in a host's pace](../bugs/bug-x-speed-2-lossy-lines-accept-too-much.md).
- **A loss of processor on top of overload.** The work that is under way then exceeds the time that is left.
- **A few full machines among many** do not move the median. Only their own promises guard them.
- Spent tokens that hold bookings now close the network with ten for each pair, where it took one for each seat. Each still has 15 s of seats in all.

## Finishing some, and not delaying all: not built

We played one pair in a model, with 30 ms of fixed work in each pass. The best choice was found by trying every number of answers to keep, nearest deadline first, and batches of 4, 8, 16 or all. It knew that the processor would not come back.

| Answers that fail | Half of the processor is left | A quarter | A tenth |
|---|---|---|---|
| At the capacity, of 15: shared equally; the best choice | 0; 0 | 0; 0 | 12; 8 |
| Overloaded, of 26 | 0; 0 | **17; 7** | 24; 17 |

So it helps only where some must fail anyway. To stop attempts is a bet against a recovery, [which we have lost before](admission-by-the-committee.md). To pause them, both hosts must agree in their frames. If a gateway could tell just one, it could make an honest host look stalled to its partner.

**Wrong guesses.** That hosts trusted paces from before the load: they did so only at each new draw. That dealers fall behind first. And that the lab's own "starve-three-quarters" measures admission: it stops gateways and relays too, and lets through one exchange in 40 ms, so a usual answer needs 72 s at any load.
