# The benchmarks of 0.7.0, in full

**Status: holds** for the commits of 0.7.0 that it names.

[The results](../../docs/RESULTS.md) give the main figures. This entry has every row and condition as that page had them at f22a852b, with the runs on earlier engines that were not repeated.

## The main job

Each request has a prompt of 600 bytes and an answer of 300 tokens. Volunteers are 20 ms apart, 3% of them cheat, and they stay for an hour on average.

```sh
blindpair bench federation --real --out OUT --rate RATE --volunteers 80 --seconds 90 --churn 1 --program .venv/bin/blindpair
```

Commit 842d4e25 and 0.6.0 took three turns on one virtual AMD EPYC of 32 cores, with new data for each run. `--program` leaves out the lab's timing, and the last column adds `--model tiny-0.6`. Rates and core-seconds are of the steady window, and leave out [the asker's replay](#on-the-askers-device). In brackets is the median's ratio to 0.6.0's.

| | 0.6.0, offered 11 a second | 0.7.0, offered 22 | `tiny-0.6`, offered 22 |
|---|---|---|---|
| Answers a second | 9.45, 9.70, 9.92 | 19.28, 20.18, 19.04 (**1.99**) | 9.42, 13.48, 13.51 (1.39) |
| Core-seconds for an answer | 2.39, 2.15, 2.26 | 1.13, 1.04, 1.13 (**0.50**) | 2.30, 1.66, 1.68 (**0.74**) |
| The volunteers' part | 2.05, 1.82, 1.95 | 1.01, 0.92, 1.00 (0.52) | 2.03, 1.48, 1.49 (0.77) |
| The ledger's part | 0.21, 0.21, 0.20 | 0.06, 0.05, 0.06 (0.27) | 0.11, 0.07, 0.08 (0.40) |
| Refused | 24, 0, 0 of 990 | **20**, 0, **10** of 1,980 | **754, 677, 587 of 1,980** |
| Accepted, and failed | 0, 0, 0 | 0, 0, 0 | **19**, 0, 0 |
| Time to finish, median | 46, 35, 36 s | 37, 32, 36 s (0.99) | 71, 55, 50 s (1.53) |
| Time to finish, p99 | 61, 44, 45 s | 49, 41, 48 s (**1.08**) | **88, 74, 65 s** (1.64) |
| First token, p99 (goal: 10 s) | 8.5, 5.3, 5.5 s | 6.5, 5.4, 7.4 s | **14.2, 11.1**, 9.4 s |
| MB for an answer | 24.1, 23.9, 24.1 | 16.1, 15.8, 16.2 (0.67) | 27.0, 24.4, 24.2 (1.01) |
| A wait that broke the promise of 2 s ([G9](../../docs/KNOWN-ISSUES.md)) | **3.19 s**, none, none | None | None |
| Core-seconds that the machine's host withheld, of about 6,000 | 62, 18, 11 | 12, 14, 7 | 3, 7, 6 |

Runs differ by more than the miss in answers a second. Over all three, 0.7.0 refused 0.5% and 0.6.0 refused 0.8%.
**`tiny-0.6` does not carry 22 a second.** Most of its refusals were for want of a free committee, and the 19 that failed passed their 90 s.

**About half of the saving is the new model's.** An answer costs 1.13 core-seconds less than in 0.6.0, and with `tiny-0.6` only 0.58 less. That model was further overloaded, but [volunteers alone](../decisions/half-the-work.md) give the same share. Of the added answers a second, three fifths are the new model's.

At 11 a second only [the earlier commit ff28fe64](../decisions/a-quarter-less.md) was run. It refused none, with medians of **26.1**, 25.9 and **26.1** s, and p99s of 30, 33 and 32 s.

[The first working version](first-working.md) was not run again. With 8 volunteers on four cores and 2 asks a second, its median was 58 s, for 77 MB and 1.93 core-seconds. [With 88 volunteers](results-up-to-0-5-0.md), overloaded, it took 4.0 to 4.1 core-seconds.

## The engine

`blindpair bench engine` runs one committee in one process, with no network, and `journal/a-quarter-less/jobs.py` gives it these jobs. The three columns ran side by side on a crowded AMD EPYC, where runs differ by a fifth. Core-seconds are of two hosts and two dealers, as the median of three runs.

| Core-seconds, and MB | `tiny` | `tiny-0.6` | 0.6.0 |
|---|---|---|---|
| Exchanges a token (goal: 6.1) | 6.06 | 7.06 | 7.04 |
| The main job at batch 16 (goal: 14.5 MB) | 0.41, 14.0 | 0.65, 21.0 | 0.93, 21.8 |
| Alone | 0.43, 14.1 | 0.69, 21.0 | 1.01, 21.8 |
| 16 tokens, at batch 4 | 0.06, 1.8 | 0.10, 2.2 | 0.12, 2.8 |
| 1,000 tokens, after 20 bytes | 1.43, 44 | 2.35, 67 | 3.07, 68 |
| A prompt of 6,144 bytes | 0.55, 15.3 | 0.80, 22.1 | 1.25, 28.8 |
| Without VAES, at batch 4 | 0.51 | 0.80 | 0.84 |
| `dictionary`, and `dictionary-0.6` | 3.40, 102 | 4.37, 134 | 5.83, 136 |
| `small`, 64 + 32 tokens | 2.20, 46 | | 2.22, 46 |

### The roofline

The floor counts one answer's operations with `tiny`, and prices each at the peak rate measured on a Xeon. The results are from shared cores of another processor, so the ratios are rough.

| Work | Each host | Each dealer | Peak | Floor in ms: host, dealer |
|---|---|---|---|---|
| AES blocks | 18 million | 7 million | 1.0 ns | 18, 7 |
| The PCG's gathers of 32 bytes | 25 million | 13 million, and 25 million of a bit | 0.6 ns | 15, about 12 |
| 64-bit multiplications | 76 million | 28 million | 0.10 ns | 8, 3 |
| Other operations on words, estimated | 50 million | 20 million | | 3, 1 |
| Hashing, and TLS | 11 and 8 MB | 6 and 6 MB | 0.2 ns a byte | 4, 2 |
| Signatures, in a batch of 16 | 11 made, and 29 verified | 18 made | 28 and 69 µs | 2, 1 |
| Wake-ups, with TCP and TLS | 1,820 for the batch | about 40 | 52 µs | 6, 2 |

| Core-seconds | Floor | 0.7.0 | 0.6.0, whose floor is 0.36 | The first working version |
|---|---|---|---|---|
| The engine at batch 16 | 0.17 | 0.41, or 2.4 times | 0.93, or 2.6 times | |
| The main job's volunteers, at full load | 0.17 | 1.00, or 5.9 times | 1.95, or 5.4 times | About 4, with the servers |

So the gain is less work, and we are no nearer to the floor. [A volunteer's profile](../decisions/a-quarter-less.md) shows where the rest goes. The exchanges alone take 18 s of an answer.

### Other jobs

- `dictionary` takes 10 exchanges a token. It predicts held-out text at 1.855 bits a character, [where `dictionary-0.6` has 1.820](../decisions/six-exchanges.md).
- **`small` cannot answer a prompt of 250 bytes in time at 20 ms,** so it is refused for free.
- [With 0.5.0 and 24 volunteers at 20 ms](a-review-of-the-front.md), the first token after a prompt of 6,144 bytes took 7.9 s at the median of six, and **10.4 s** at worst.
- There a killed host added 3, 4 and 4 s to an answer's longest pause with a prompt of 7 bytes, and **4, 5 and 6 s** with 6,144. That was before the longer lots, which by count add 0.3 s.
- A volunteer with every seat taken keeps to the 200 to 600 MB that it lends in `tests/volunteer/test_memory.py`. [The journal](../bugs/bug-d13-a-volunteers-memory.md) says what is not counted.

## Churn, cheaters and long answers

**These trials had tickets, but the engine, admission and exclusion of 0.4.0.** They had 7 cores of a 32-core machine that other work shared. Each is `blindpair workload W > load.jsonl`, and then `blindpair trial load.jsonl --out out T`.

| Case | W | T | Finished | Ledger writes for an answer | Finish, p99 |
|---|---|---|---|---|---|
| One kill; the one cheater happened never to lie | `--rate 1.5 --seconds 170 --seed 3 --churn 1 --cheaters 0.03 --volunteers 24` | `--volunteers 24 --round-trip-ms 20` | 255 of 255 | 1.05 | **60.2 s** |
| Two kills and three lies; 15 answers came in parts | `--rate 1.5 --seconds 150 --seed 1 --churn 3 --cheaters 0.1 --volunteers 20` | `--volunteers 20 --round-trip-ms 20` | 225 of 225 | **1.35** | **79 s** |
| Up to 1,000 tokens; 51 came in parts | `--rate 1.2 --seconds 90 --seed 1 --any-lengths --burst-share 0.05` | `--volunteers 18 --seats 25 --round-trip-ms 20` | 108 of 108 | 1.62, one for each part | 148 s, for all parts |
| A third collude, with that fault's `at` changed to 0 | `--rate 3 --seconds 120 --seed 2 --lengths 100 50 --burst-share 0 --scenario colluders --volunteers 30` | `--volunteers 30 --cover-floor 0` | 349 of 360 | 1.57 | |

Among the colluders, devices stopped all 200 forgeries, and the other 11 requests failed explicitly. **One attempt there waited 2.07 s** for its batch and the ledger, which breaks the promise of 2 s ([G9](../../docs/KNOWN-ISSUES.md)).
At 50 ms, with any lengths at 1.7 a second for 110 s, none of 187 requests was refused. Those with long answers hung up in their first part, so later parts were not tried at that delay.

[The simulator](../../docs/TESTING.md) played 1,000 new seeds (`blindpair simulate --seeds 930001..931000`), and [**one failed**](how-far-from-twice.md), against a goal of none. [The last larger run](../decisions/checking-tickets.md), on the earlier engine, failed 13 of 3,000.

## Exclusion

`blindpair bench exclusion --seed 1` ran on 7 cores of a shared machine: 64 volunteers at 20 ms, and 400 requests of 200 and 100 tokens in 100 s. Sixteen volunteers are told to cheat, by [eight tricks](../../docs/TESTING.md), and half never sign.
No accepted request failed, and no honest machine was evicted.

| Condition | Liars | From a first lie to the last new work, at most (goal: 30 s) | Evicted | At rest: cheaters, honest |
|---|---|---|---|---|
| No other fault | 14 | **48.7 s,** and 16.5 s for all but one | 8 | 6, 6 |
| A judge is dead | 16 | 18.1 s | 8 | 8, 8 |
| A registry lies | 14 | 16.8 s | 6 | 8, 8 |
| A registry is wiped | 14 | 10.5 s | 6 | 8, 8 |
| The ledger has no majority for 35 s, which refuses 83 | 15 | 17.2 s | 7 | 8, 8 |

**The miss is [D9](../../docs/KNOWN-ISSUES.md):** two cheaters were partners, and lied to each other within a second. The verdict on the first freed the second, which was evicted for its next lie.
A withheld opening takes 18 s to become a complaint, and other lies about a second. **In three of these runs some attempts waited 2.1 to 2.2 s** for their batch and the shared disk, which breaks the promise of 2 s.
[An earlier run](../decisions/what-a-host-says.md) took 31 s, by a fault that is mended.

`blindpair bench rests` plays an hour at the peak on paper, with 3% cheating in one request of 40, each replaced at once. Seeds 1 to 3 gave 0.103 to 0.104 retries for an answer, against a goal of 0.12.
**One cheater of 5,709 got work after 30 s** ([D9](../../docs/KNOWN-ISSUES.md)). After the hour 939 to 963 honest machines were at rest, one for every two cheaters caught, [as under the old rule](../decisions/what-a-rest-does-to-running-attempts.md).
[SECURITY](../../docs/SECURITY.md) has what false quarrels can put out and read.

## The ledger

Each figure is of one run at 542d1084, on a quiet virtual AMD EPYC of 32 cores, with all seven replicas on one disk. Every link to a replica had round trips of 50 ms, except in `large`. Gateways charge real tokens. A *start* is the wait from a batch's boundary until its committees may begin, which must stay under 0.5 s.

| `python -m tests.support.seat_speed` | Start: median, slowest | Receipt: median, slowest |
|---|---|---|
| `delays`: batches of ten made-up tokens, beside no fault | 0.055, 0.06 s | 0.21, 0.22 s |
| Two replicas killed, paused, cut off, or syncing for 3 s | 0.055, 0.06 s | 0.21, 0.88 s |
| Two that lie, in each of seven ways | 0.055, 0.07 s | 0.21, 0.76 s |
| `federation 3 24`: 345 real questions, while two are paused, down, and then slow to sync | 0.057, 0.07 s | |
| `rate 1000 600`: 1,000 charges a second for ten minutes, none lost | 0.12, 0.30 s | 0.86, 1.57 s |
| `large 2048 1000`: the same rate, while a wiped replica refills 2 GiB in 69 s | 0.08, 0.22 s | 0.69, 1.42 s |
| All seven are then killed, and serve again in 1.5 s | 0.08, 1.09 s | 0.80, 1.99 s |

In three runs of `bench federation --real --rate 11 --volunteers 80 --seconds 90 --churn 1` at 0337a64f, the longest wait for the ledger was 0.05, 0.05 and **1.05 s. The last broke the promise of 2 s,** on a machine whose host withheld 1,523 core-seconds ([G9](../../docs/KNOWN-ISSUES.md)).

In an idle federation all seven take 0.19 to 0.22 cores. A charge costs each replica 0.42 ms of a core, of which its two signatures take 0.12 ms. A block costs each about 15 ms, however small.

[The trials of faults](../../docs/TESTING.md) ran on shared cores, with their disks in memory. All passed, and no confirmed write was lost or doubled:

| `python -m tests.support.seat_trials` | Cases |
|---|---|
| `table` | 30 pairs of disk faults, after which charges went on within 3.1 s, or 9.0 s beside a run of the suite. Three bad disks stopped the ledger, which named them |
| `storm` | 200 rounds of random faults |
| `lies`, `handovers` | 8 with two liars; 10 changes of a seat beside them; 45 power cuts, with 13 changes |

A record takes 1,035 bytes, so after two hours at the target's rate the ledger begins to [fold records into stubs](../../docs/protocol/federation.md).

## The registries

`blindpair bench registry --machines 10000 --operators 3600 --brief` has four real registries and a ledger, on a virtual AMD EPYC of 32 cores. The volunteers are stand-ins, of which 30% an hour are replaced, and epochs last 45 s. Each commit ran three times, an hour apart and not in turns, and was cut off after 160 or 165 s.

| With 10,000 | f061cf8b | 47233fc9 | Goal | Limit, by processor time |
|---|---|---|---|---|
| From nothing until 99% are listed | over 150 s twice; 60 | **108**, 54, 53 s | 90 s | about 50 s on one core |
| All four restart, until the next epoch | over 60 s, in one run | 18, **63**, **65** s | 30 s | about 6 s |
| Living machines removed | 0, in one run | 0, 0, **1**, perhaps by the cut-off | 0 | |

Each slow figure came just after the first listing of thousands, which every volunteer fetches whole ([the journal](../decisions/a-draw-before-a-crowd.md)). Once all are listed, the busiest registry took 60% of a core and 945 MB at d94893bc. A real, idle volunteer among 1,200 holds **120 MB**, against a goal of 100.

`blindpair bench arrivals RATE...` offers one registry newcomers. These are single runs on a shared machine, in newcomers a second. *Starved* is `--stolen 0.6`.

| One registry | Near its capacity | At twice | At five times | Back in full after |
|---|---|---|---|---|
| With a core | 174 of 200 | 193 of 400 | 200 of 1,000 | 7 s |
| Starved | 70 of 75 | **59** of 140 | 63 of 350 | At once |

## Failures

`blindpair bench failures` ran once for each row, with 20 real volunteers 20 ms apart on four shared cores. No answer was wrong. An answer that no failure touches pauses for 2 to 3 s at most.

| What dies | Asks a second | Pause: median, most | Refused | Accepted, and failed |
|---|---|---|---|---|
| A tenth of the volunteers, every 20 s for 14 minutes | 1.3 | 6.0, 11.0 s | 4 of 1,092 | 0 of 1,088 |
| Every process, for 10 s | 1 | 19.3, 20.0 s | 7 of 60 | 0 |
| Every machine, for 10 s, and so every sealing key | 1 | 25.7, 27.3 s | 7 of 60 | 0 |

In the first, one start **waited 2.5 s for the ledger,** while the machine's host withheld time. [An earlier run](../decisions/coming-back-sooner.md), in which answers slowed to twice their time, **failed 6 of 1,101.** After a restart of every process, output resumes in 6 s, and new questions are accepted after **14 s.**

Single deaths ran three times each at 6e9d9712, on eight quiet cores, with 28 volunteers and 3 asks a second. Each range is of the runs' medians. An answer that nothing touches has a longest pause of 2.0 s. No ask was refused, failed or was answered wrongly.

| What fails | Answers that take another ticket | Longest pause | They finish later by | Goal |
|---|---|---|---|---|
| A gateway is killed | 0 of 212 | **3.0 to 4.0 s** | 0.2 to 0.6 s | No restart, and a pause of 3 s |
| A gateway is frozen | 0 of 212 | **6.9 to 7.0 s** | nothing | The same |
| A host is killed | 30 of 32 | 4.0 to 4.1 s | **3.8 to 5.5 s** | 4 s later |
| A host is frozen | 31 of 34 | 5.1 to 6.0 s | **4.4 to 5.4 s** | The same |

About one in eleven of a lost gateway's askers had not seen their attempt start, and sealed it again for the same ticket.

## The HTTP servers

These are single runs of `blindpair bench front ROLE RATE...`, `bench gateway` and `bench seats`, on three cores of a crowded AMD EPYC, where one load differs by a fifth between runs. Each cell is what was served in a second, of what was offered. Only the relay has TLS.
The gateway's main process has 2,500 scripted volunteers. [The journal](../decisions/cheaper-polls.md) has the other runs, and [registries](#the-registries) have their own table.

| One process, and its share of a core | Near its capacity | At about twice | At about five times | Back in full after | For 1,000 questions a second |
|---|---|---|---|---|---|
| Gateway, questions | 246 of 254 | Not run | Not run | | 5 |
| The same, with 0.45 | 100 of 101 | 125 of 203 | 130 of 500 | 1 s | |
| Gateway's worker, polls | 7,270 of 8,000 | 8,350 of 16,000 | 7,780 of 40,000 | 6 s | 65, with the hosts' output |
| The same, with 0.35 | 2,980 of 3,000 | 2,950 of 6,000 | 3,260 of 15,000 | 2 s | |
| Relay, polls, by `journal/cheaper-polls/relay.py` | 8,800 of 12,500 | Not run | Not run | | 20 |
| Relay, with 0.25 | 2,215 of 2,200 | 2,290 of 4,400 | 2,220 of 11,000 | 2 s; once it dipped again | |
| Issuer, tokens | 1,210 of 2,020 | 1,610 of 4,000 | 1,510 of 10,000 | None was refused by 5 s | 2 |
| The same, with 0.3 | 550 of 700 | 610 of 1,410 | 590 of 3,520 | The same | |
| Mirror, pages, with 0.28 | 1,680 of 1,700 | 1,730 of 3,400 | 1,800 of 8,500 | 1 s | 2 |
| The seven seats, with 0.2 each: charges, draws | 120, 120 of 120 | 208, 171 of 240 | **100, 9** of 600 | 6 s | 7, as always |

The last column is arithmetic, for the shortest sessions. The starved relay's best in any run was 2,820, of which it served **79%** at five times the load. The seats' callers there did not hold back, as real gateways do.
Up to 11% of a full gateway's polls had to be repeated. Offered 273, with its callers probably short of cores, **78% had to be, and 27 answers a second failed.**

An idle asker's polls move 13.1 MB an hour with HTTP's headers. Each costs a relay about 90 µs, and a gateway 120, of which 41 are X25519. So the polls of 45,000 cost **10 cores and 1.3 Gbit/s.** By arithmetic, their handshakes to confirm the roster take 6 cores more. With `poll_period_s = 1.5` the polls cost a third less, and a first token comes about 0.8 s later.

A visit of 600 polls at 2,500 volunteers moves 2.8 MB with the page and the model, or **3.3 MB** with HTTP's headers (`journal/fragments/visit.py`).
An agent that is started for one question makes 4,500 polls.

## Overload

[The main job](#the-main-job) was also offered more, once each at e1a8bc87. At 8 asks a second it gave 4.92 answers, and **refused 32%.** At 10 it gave 4.03, or **82%** of that. None that was accepted failed, but **both broke the 2 s wait.**

One run each of `blindpair bench overload`, with real committees 20 ms apart on 7 quiet cores, for two minutes. **Both were on the engine of 0.4.0, before lots and the new `tiny`.** Every volunteer had 48 seats, so only [the hosts' promises](../../docs/protocol/federation.md) limited the load.

| Options | Asks | Refused | Accepted, and failed | Answers a second | Slowest answers |
|---|---|---|---|---|---|
| `--rate 1.2 --flood 6.3`: 2.4 times what was carried | 900 | 434 | 0 | 3.1 | 79 s |
| `--rate 2.4 --scenario starve-half` | 288 | 188 | 0, and 0 of the 20 accepted from 15 s after the fault | **0.67** | 73 s |

**The starved network refused too much:** 89% of the later asks. It [takes a fixed delay for load](../decisions/admission-by-the-committee.md).
Three quarters taken, and a gateway's death, were tried only in rehearsals with stand-ins. A gateway cannot tell groups apart, so one group's flood gets all groups refused alike. The servers have not been run at 1,000 questions a second.

## On the asker's device

The model is `dictionary`, and the cores are those of the same shared machine. A replay must not move a poll, since a relay sees when each one leaves.

| Client | Command | A replay takes | Polls are late by at most |
|---|---|---|---|
| Python | `taskset -c CORES python -m tests.client.poll_jitter` | 0.17 s | 3.6 ms on four cores, and 8.3 ms on one. Without a replay, 2.4 ms |
| The page, in Chromium slowed six times; four runs | `pytest tests/web/test_replay.py -k slow_phone -rP --log-level=INFO` | 1.9 to 2.3 s | 3, 3, 6 and 16 ms. While idle, 4 ms |

A stall of the whole page still moves a poll: **once by 253 ms**, on an overloaded machine. No phone and no other browser was timed. The Python agent holds 56 MB, and the process that replays 131 MB.

## Starting a network

`time blindpair up --dir D --detach` ran with 8 volunteers on 7 cores of that machine. A new network took 10.3, 9.2 and 9.0 s, and a stopped one 6.4, 7.0 and 6.2 s.
A folder of 0.4.0 took 21.0 and 23.3 s to upgrade and grow to five replicas. A third such run failed on a port that was taken.

## Also not measured since 0.2.0

[The journal](results-up-to-0-5-0.md) has each of these runs, with its commit.

| Subject | Goal | Last measured |
|---|---|---|
| The ceiling of 250 volunteers on 25 machines | | Offered 85 a second, they finished 69. At 60 a second, the p99 was 48 s in one run and **66 s** in a later one |
| Other programs take half, or three quarters, of every processor | under 2% fail, from 15 s later | 1 of 291, or **18 of 88**. With the answers that were already running, 225 of 962, or 403 of 704 |
| The trained model `dictionary` | 300 characters in 60 s | 28 s at 20 ms. With killed hosts and cheaters on a loaded machine, **2 of 48** failed, and the p99 was **82 s** |
| The sampler's distance from the ideal distribution | 0.2% | At most 0.15% for a tree, at any logits, in closed form. The flat sampler of `small` and older models is **1.008%** off in the worst case that we found |
| Checking and judging | 10% of processor time | Only an estimate, of 3 to 10% |
| `make test` on 32 cores, from a fresh clone | 15 minutes | **19.2 minutes,** for 26,400 core-seconds |

By those runs, a federation needs 8 volunteers for each request a second. Allow one gateway of 8 cores for 75 requests a second, with one to spare, and one relay process for 19.
To keep linking under 1%, each open gateway's batch must hold 130 questions.

## The main job again, on the final code

Commit f6b61244 and ee594123 took turns on 32 cores, in this order, with a new seed for each run. **The ratio was 1.85, where 842d4e25 had given 1.99.** The engine did not change between the two, and we did not time them against each other. No answer was wrong, and no promise broke.

| Release, and asks a second | Answers a second | Core-seconds | Refused | Failed | Median | p99 | First token, p99 | Core-seconds withheld by the host |
|---|---|---|---|---|---|---|---|---|
| 0.6.0, 11 | 9.46 | 2.456 | 0 | 0 | 39.0 | 55.2 | 6.2 | 6 |
| 0.7.0, 22 | 19.46 | 1.077 | 0 | 0 | 31.0 | 40.8 | 5.4 | 10 |
| 0.6.0, 11 | 10.18 | 2.181 | 0 | 0 | 36.7 | 49.2 | 5.4 | 7 |
| 0.7.0, 22 | 17.99 | 1.200 | 46 | 0 | 35.1 | 48.0 | 7.4 | 5 |
| 0.6.0, 11 | 9.72 | 2.309 | 0 | 0 | 36.8 | 47.7 | 6.2 | 63 |
| 0.7.0, 22 | 9.90 | 1.403 | 1,175 | 11 | 67.6 | 87.8 | 27.6 | **949** |
| *A second series* | | | | | | | | |
| 0.6.0, 11 | 10.00 | 2.308 | 0 | 0 | 39.2 | 50.6 | 6.3 | 4 |
| 0.7.0, 11 | 10.37 | 1.070 | 0 | 0 | 24.1 | 27.7 | 4.4 | 1 |
| 0.6.0, 11 | 9.73 | 2.225 | 0 | 0 | 35.1 | 46.1 | 5.4 | 9 |
| 0.7.0, 11 | 10.67 | 1.140 | 0 | 0 | 24.3 | 29.6 | 5.2 | 6 |
| 0.6.0, 11 | 10.23 | 2.143 | 0 | 0 | 35.7 | 44.8 | 5.1 | 6 |
| 0.7.0, 11 | 11.38 | 1.111 | 0 | 0 | 23.9 | 28.0 | 5.4 | 2 |

At 11 a second, the goals of a median of 26 s and a p99 of 38 s are met.
