# The results up to 0.5.0

**Status: superseded.** It is of code from before 0.7.0.

[The results](../../docs/RESULTS.md) had grown into a record of runs on many commits, in which a reader could not tell what still held. That page now has the latest figure for each subject, and this entry has the rest.

## 0.5.0 against 0.4.0

Tickets took most of the ledger's writes away, and two more replicas and the replay added work. To see the sum, both releases played the main job, from the same file, on one virtual AMD EPYC of 32 cores that ran nothing else.
They took turns, 0.4.0 first, with no warm-up. These are all the runs. In each, all 480 requests finished with no retry, none was wrong, and every promise held.

This was before [the faster engine](how-far-from-twice.md).

```sh
blindpair workload --rate 8 --seconds 60 --seed 5081 --lengths 600 300 --volunteers 56 > load.jsonl
blindpair trial load.jsonl --out out --volunteers 56 --round-trip-ms 20
```

| | 0.4.0, at 81686506 | 0.5.0, at f62cc7c3 |
|---|---|---|
| Finish, median, in seconds | 41.2, 40.2, 40.2 | 40.2, 40.3, 39.3 |
| Finish, p99 | 45.2, 43.2, 43.2 | 43.3, 44.3, 43.3 |
| First token, p99 | 4.22, 4.21, 4.21 | 4.29, 4.30, 4.29 |
| The nodes' core-seconds for an answer | 2.92, 2.69, 2.63 | 2.80, 2.88, 2.81 |
| The whole machine's core-seconds for the run, with its start, clients and checker | 1,772, 1,649, 1,618 | 1,752, 1,819, 1,765 |
| Seconds for which its processors waited for their host's | 10.6, 1.9, 1.3 | 4.0, 12.8, 1.3 |
| MB for an answer | 26.2, 26.7, 25.9 | 25.9, 25.7, 26.0 |
| Ledger writes for an answer | not in its report; 24 to 28 [before](#what-the-fixes-cost) | 1.00 in each |
| Longest wait for a batch | 1.59, 1.62, 1.62, with the write | 1.50, 1.49, 1.49, without it |
| Wait for the ledger: median; longest | | 0.063, 0.062, 0.066; 0.11, 0.10, 0.09 |

So the redesigns gained no speed at this size, where the ledger is not strained. The first token is 0.07 to 0.09 s later in every turn.
The median processor time is 5% higher for the nodes, and 7% for the whole machine. Both lie within 0.4.0's range, but each release's dearest run was one in which the host held the processors back, and the other two of 0.5.0 cost more than the other two of 0.4.0. So the cost may well be real.

A second series added `--churn 0.05 --cheaters 0.03`, with seed 5082, and lasted only 40 s. The churn killed nobody, and the cheaters lie at random, so the runs met different faults. In each, all 320 finished, none was wrong, and every promise held.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Lies told | 1, 0, 2 | 0, 1, 2 |
| Retries | 13, 0, 18 | 0, 24, 53 |
| Honest machines suspended | 1, 0, 1 | 0, 0, 1 |
| Finish, median, in seconds | 40.2, 39.2, 39.2 | 39.3, 38.3, 39.3 |
| Finish, p99 | 43.2, 43.2, 43.2 | 41.3, 43.3, 45.3 |
| First token, p99 | 4.21, 4.21, 4.21 | 4.32, 4.30, 4.35 |
| The nodes' core-seconds for an answer | 3.13, 3.05, 3.05 | **3.24, 3.23, 3.40** |
| The whole machine's, for the run | 1,281, 1,258, 1,258 | **1,373, 1,371, 1,438** |
| MB for an answer | 26.1, 26.2, 26.0 | 26.4, 26.6, **27.8** |
| Ledger writes for an answer | | 1.00, 1.08, 1.17 |
| Longest wait for a batch; for the ledger | 1.61 together | 1.50; 0.11 |

Here the processor time is beyond 0.4.0's range: 6% higher at the median for the nodes, and 9% for the whole machine. The two runs without a lie also differ by 6%. We did not look for where it goes, nor for why a lie cost more retries in these few runs.

Two more comparisons ran in turns on 7 cores of a machine that was otherwise overloaded.

| | 0.4.0, with three replicas | 0.5.0, with five |
|---|---|---|
| Tokens charged in 20 s, offered 600 a second by `bench/ledger_load.py` | 7,745, 8,240, 7,686 | 9,975, 10,696, 9,217 |
| The longest batch of each run, in seconds | 6.5, 3.0, 4.1 | 1.5, 1.3, 1.5 |
| `up` on a new folder, in seconds | 10.0, 10.2, 10.8 | 10.3, 9.2, 9.0 |

Neither release lost or doubled a charge there, and neither figure is a ceiling.

At the simulated peak, the attacker linked 0.72% of askers (0.61 to 0.85) at 0.4.0, and 0.73% with tickets. Its studies `peak-struck`, `quiet` and `quiet-typed` gave 0.85%, 78% and 29% at 0.4.0, and have not been run since.

## The page as it stood at 0.4.0

All that follows is that page, unchanged but for its links and its plot. Its "now" is not today.

**All but [one section](#what-the-fixes-cost) was measured before the fixes of 0.3.0 and 0.4.0,** some of which cost speed or availability. [The journal](../bugs/README.md) gives the cost of each.

Unless it says otherwise, each figure is one run of the model `tiny`, with a prompt of 600 bytes and an answer of 300 tokens, on virtual machines 20 ms apart.
In the first two sections, volunteers had 100 Mbit/s of upload, 5% of them were killed each hour, and 3% cheated, half of those without signing their lies. **Every recorded answer was checked against the plaintext reference, and none was wrong.**
Figures in bold missed their goal. [TESTING](../../docs/TESTING.md#on-many-machines) says how to repeat the runs.

## The target

2,500 volunteers of 900 operators ran commit 8f14565 on 175 machines of 8 cores, at 300 requests a second for 440 s. Four gateways were open, with `batch_s = 1.75`, and one stood by.
At 370 s a gateway, the ledger's leader and 5% of the volunteers were killed together. **Every promise held, but the goal for the time to finish was missed.**
The last column gives two earlier runs of c2e55cf, the second with the same deaths, which met that goal with five gateways open.

| [At 8f14565](earlier-results/target-440.json) | Goal | Asked in the first 300 s | Asked later, through the deaths | Earlier: [steady](earlier-results/target.json); [deaths](earlier-results/deaths.json) |
|---|---|---|---|---|
| Finished | | 90,181 | 41,784 | 105,487; 68,998 |
| Failed | under 0.1% | 0 | 0 | 0; 0 |
| Refused | under 1% | 23 | 11 | 1; 2 |
| Time to finish, median | | 47 s | 50 s | 38 s; 39 s |
| Time to finish, p99 | 60 s | **61 s** | **69 s** | 49 s; 52 s |
| First token, p99 | 10 s | 6.6 s | **11.3 s** | 5.6 s; 7.3 s |
| Busiest server process | 60% of a core | **70%** | **94%** | **62%**; **61%**, at their peaks |

| Over the whole run | Goal | At 8f14565 | Earlier |
|---|---|---|---|
| Longest wait for a batch | 2 s | 1.75 s | 1.5 s |
| Cheaters evicted, and the slowest | 30 s | 276, 7.9 s | 412, 6.9 s |
| Honest machines evicted | 0 | 0 | 0 |
| Double or lost charges | 0 | 0 | **not read**; 0 |
| MB for an answer | 27 | 25.5 | 26.1; 26.3 |
| Core-seconds for an answer | 1.2 | **2.21** | **1.76**; **1.74** |
| Askers linked to their request | 1% | 0.88% | **1.7%**; **1.5%** |

So no one run has shown every condition for five minutes: the earlier steady run lost 2,512 records and its reading of the ledger. [The journal](the-target-a-third-time.md) traces the later run's slowness to its machines: side by side, the two versions are equally fast.
Fewer open gateways hide askers better, and work harder. A dead gateway stays on the roster for 60 s, so the one that stood by took no load. Only 5% of the requests came in bursts, where the default workload has 20%.

## A tenth of the target

250 volunteers ran for 150 to 170 s on 25 machines. *Homes* have 20 Mbit/s of upload, and are 50 ms apart.
Their goal is to finish 15 a second within 90 s, with under 0.1% failed. The goal for core-seconds applies only near capacity.

| Requests a second | Commit | Failed | Refused | Finish, p99 | Core-seconds |
|---|---|---|---|---|---|
| [30, with the default bursts](earlier-results/tenth-bursts.json) | before 4d67b75 | 0 | 0 | 52 s | 2.32 |
| [60](earlier-results/tenth-60.json) | 4d67b75 | 0 | 1 of 10,200 | 48 s | **1.37** |
| [70](earlier-results/tenth-70.json) | 4d67b75 | 0 | 12 of 11,900 | 52 s | **1.39** |
| [60](earlier-results/tenth-60-again.json) | 63b337a | 0 | 18 of 9,000 | **66 s** | **1.96** |
| [85](earlier-results/tenth-85.json), with two gateways | 63b337a | 0 | **2,219 of 12,750** | **70 s** | **1.76** |
| [16, on homes](earlier-results/homes.json) | 4d67b75 | 0 | 35 of 2,720 | 82 s | |
| [The same, losing 0.5% of packets](earlier-results/homes-lossy.json) | 4d67b75 | 2 | **633 of 2,720** | 84 s | |
| [16, on homes](earlier-results/homes-again.json) | 63b337a | 0 | 43 of 2,400 | 83 s | |

At the ceiling, the time to finish gives way first, and then the volunteers' seats: offered 85 a second, they finished 69. At 20 ms, a request for much more than 300 tokens is refused, because it would not leave time for retries and queueing within 90 s. That was 39% of a run with lengths up to 1,000.

To size a federation, allow 8 volunteers for each request a second, or 16 if they are homes. Allow one gateway of 8 cores for 75 requests a second, with one to spare, and one relay process for 19.
To keep linking under 1%, each open gateway's batch must hold 130 questions.

## The engine alone

`blindpair bench engine --batch 16 --json` runs one committee in one process. [The first engine](the-first-engine-measured.md) was an earlier design. The two columns were measured at different times, on virtual AMD EPYCs, and only the first includes the one-off recording of the circuit.

| For an answer | Goal | First engine, 07cc82e | Now, 63b337a |
|---|---|---|---|
| MB on all links | 23.5 | 68.5 | 22.3 |
| Exchanges for each token | 9.05 | 11.04 | 9.03 |
| Core-seconds | 0.8 | 0.65, 0.63, 0.71 | **0.98, 0.98, 1.03** |

So where the processor is the limit, the present engine is the worse. One machine of 32 cores carries **8 to 13** answers a second, against a goal of 24.

## Against earlier versions

One machine of 32 cores ran 88 volunteers at 20 ms, and was offered 1,080 requests in 60 s. The versions took turns. In the second comparison, the machine was heavily shared until the third turn.

| | Finished; the rest were refused | Finish, p99, in seconds | Core-seconds | MB |
|---|---|---|---|---|
| 07cc82e | 1,080, 1,080, 1,080 | 67, 57, 52 | 1.98, 1.79, 1.71 | 71 to 73 |
| 7366384 | **775, 804, 729** | 64, 66, 65 | **2.57, 2.53, 2.58** | 25 to 26 |
| The first working version | 356, 0 (376 failed), 372 | 68, none, 59 | 4.11, none, 4.01 | 79 to 80 |
| 7366384 | 478, 549, 849 | 78, 71, 59 | 3.42, 2.86, 2.41 | 26 to 30 |

## What the fixes cost

One machine of 32 cores ran 56 volunteers at 20 ms, and was offered 8 requests a second for 60 s, with no faults. The versions took turns, in two series. In the middle turn of the second, other work took the processors, and 58be72e refused 42 requests. Otherwise all 480 finished.

| | Finish, median, in seconds | Finish, p99 | First token, p99 | Core-seconds | MB |
|---|---|---|---|---|---|
| 58be72e, before the fixes | 41, 40, 41 | 45, 44, 44 | 4.2 | 2.70, 2.61, 2.63 | 26 |
| 111c932 | 40, 42, 41 | 43, 46, 44 | 4.2 | 2.67, 2.90, 2.82 | 26 |
| 58be72e | 40, 51, 40 | 45, 55, 43 | 4.2 to 5.2 | 2.60, 2.99, 2.59 | 26 |
| 1a97844, with all the fixes | 41, 49, 40 | 46, 56, 44 | 4.2 to 5.2 | 2.79, 3.10, 2.70 | 26 |

So at this size an answer takes as long as before, and about 6% more processor time. The larger cost is in the ledger, which this load does not strain: an answer now takes 24 to 28 writes, and the target has not been run since.

## Faults

These ran on single machines, with 8 to 56 volunteers, at commit 23fcf70 unless a row names another.

| Fault | Goal | Measured |
|---|---|---|
| A host is killed, at dd13741 | adds 3 s at the median | **4.7 s** |
| A gateway is killed, at 659fd43 and c0a6fe5 | adds 5 s | 4.2 and 4.9 s; **5.9 s** on a starved machine, where 13 answers failed |
| [Three amendments, and every node restarted](../decisions/amendments.md), at 527ec54 | none fail | 0 of 228; **3 of 1,374** at ec378da, on an overloaded machine; two other runs did not end in time |
| The ledger has no majority for 15 s | none fail | 0 of 316 |
| A quarter of the volunteers are cut off, and waves of hosts die | under 1% fail | 0 of 918 |
| Any length, with churn and cheaters | under 0.1% fail | 0 of 2,865 |
| Other programs take half of every processor | under 2% fail, from 15 s later | 1 of 291; **49 of 428** at 3e1622d, before [a change to admission](../decisions/a-cut-is-not-overload.md#a-margin-on-queueing) |
| They take three quarters | the same | **18 of 88** |
| Three to four times the capacity is offered for 160 s, at 3e1622d | under 0.1% fail | 0 of 1,350 |
| Six cheaters never sign | all suspended | all, after 4 or 5 lies and 34 to 94 s |
| Two colluders forge, under a second opinion, at ff2caeb | nothing wrong is shown | 0 of 97 forgeries |

Losing the processor also fails answers that were already running. In all, 225 of 962 failed at half, and 403 of 704 at three quarters. One further trial of any lengths hung, and we did not find the cause.
After a total loss of power for 10 s, each answer takes about 25 s longer, and under overload the longest then fail.

## Anonymity

The attacker has read a question, and has *linked* it if it names the author. It has every machine but the gateways, and may mark a client by delaying its polls. These figures come from the real clients and gateways on a simulated clock, at commit ac33b46.
Those for a quiet day, at 288078a, also rest on assumed habits of typing and reading.

| Setting | Goal | Askers linked |
|---|---|---|
| 300 requests a second, three gateways | 1% | 0.72% |
| The same with four gateways and `batch_s = 1.75`, at 659fd43 | 1% | 0.78% |
| Three gateways without batching | | 72% |
| 0.3 a second, with the page | 10% | 8.2%, or **16%** if every relay delays polls |
| The same with `serve` | 10% | 5.7%, or **12%** |
| The same with the question on `ask`'s command line | | 100% |
| 0.1 a second, with the page | | 19% |

On [a running network](curious-nodes.md) with batches of four or five, at 29d5fb2, the attacker linked 47, 50 and 46 of 112 askers. It scored 48, 50 and 46 when we shuffled the true matches within each batch, so it knew nothing but the batch. Its version with a ledger replica has not run on many machines.

Dummy questions hardly help, since a reader can tell them from people's. So there are only enough to serve as canaries. We reckon that an ordinary month then costs each of 2,500 volunteers 67 GB, against a goal of 100.

## A trained model

`dictionary`, at 8e95810, predicts held-out text at 1.82 bits a character, against a goal of 2.2. It gives 300 characters in 28 s on one machine with 20 ms of delay, against a goal of 60.
But an answer moves 136 MB. On a loaded machine with killed hosts and cheaters, at 3dce088, **2 of 48** accepted requests failed, and the p99 was **82 s**. [Another entry](../decisions/samples-and-sizes-of-models.md#what-size-costs) has other sizes.

## Other misses

- The system has about 18,600 lines of Python, against a goal of 15,500. The gateway has 1,617, against 1,600.
- **`make test` is not reliable on two cores.** With two networks at once, four fault trials passed on two virtual machines, and three of them failed on a third. On two cores of a busy machine five tests had failed when we stopped it. It last took 29 minutes there, against a goal of 15.
- An idle volunteer holds 110 to 132 MB, against a goal of 100. A busy one held up to 1,159 MB.
- A processor without AES instructions is far too slow to serve.
- Every client and machine fetches the whole roster in each epoch, which is about 300 kB at full size.
- The sampler is 1.008% from the ideal distribution in the worst case that we found, against a goal of 1%.
- Checking and judging took 13 to 17% of the first engine's processor time, against a goal of 10%. We have only an estimate for the present one, of 3 to 10%.
