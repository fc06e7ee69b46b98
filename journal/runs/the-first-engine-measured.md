# The first engine, measured

**Status: superseded.** It is of code from before 0.7.0.

This was the page on performance until the second engine came. [Today's](../../docs/RESULTS.md) has what was measured again. Every answer behind these figures was checked
against the plaintext reference. Unless a section says otherwise, the model is `tiny`, and each figure is **one run** on part of a
32-core virtual Xeon that other work shared, where timings of the same code differ by 10% and more.

| Command | Measures | Needs |
|---|---|---|
| `blindpair bench cores 2 4 7 11 --out DIR` | [answers a second against cores](#against-cores) | 11 cores, 10 minutes |
| `blindpair bench days --out DIR` | [ordinary days](#ordinary-days) | 4 cores, 5 minutes |
| `blindpair bench homes --out DIR` | [ordinary homes](#ordinary-homes) | 6 cores, 5 minutes |
| `blindpair bench growth` | [how cost grows](#how-cost-grows) | 1 core, 7 minutes |
| `blindpair bench soak --out DIR` | [memory](#memory) over half an hour | 4 cores, 37 minutes |
| `blindpair bench idle --out DIR` | an idle volunteer among 2,500 | 4 cores, 9 minutes |

Each prints the CSV file of its name in [first-engine/](first-engine), and fails if any promise was broken. Those that play a
workload make a new one, and say its `--seed`. Each section gives its own. The code was that of 56bd5b5. To draw the plots again:

    .venv/bin/python tools/plot_performance.py journal/first-engine

## The target, on many machines

**The highest rate that has held every condition for five minutes is 120 a second, on 2,500 real volunteers. 300 has not.** An earlier version
carried 300 with every answer right, but its slowest 1% took 74 s against 60. That run needs 1,500 cores, and we could not afford to repeat it after
[the cures](the-target.md#what-followed). So 120 is what half as many machines were offered, and not a limit that we found.

Each column is one run, on virtual machines 20 ms apart; the volunteers' had 8 cores. 5% of the volunteers an hour were killed, and 3% cheated and were replaced as they
were evicted. Cover was on. Every ask was 600 + 300 tokens. Bursts took 5% of the asks, where `workload` gives them 20% by default. Times, costs and loads are for the five
minutes after the first; counts are for the whole run.

| | Goal | [**120 a second**](first-engine/target-120.json) | [300, earlier](first-engine/target-300.json) | [12: the target's load on each volunteer](first-engine/small-12.json) |
|---|---|---|---|---|
| Commit; exchanges a token | | 68e585a; 11 | fd10e89; 13 | 8cabb31; 11 |
| Volunteers; operators; pairs | 2,500; 900; 200 or more | 2,500; 900; 550 | 2,500; 900; 1,150 | 100; 36; 43 |
| Their machines; open gateways | | 82; 2 | 169; 4 | 8; 1 |
| Each volunteer's line, Mbit/s | 500 down, 100 up | that, by its own limits | no limit | that, by its own limits |
| Asks in the busiest second | | 185 | 629 | 29 |
| Finished | | 43,200 of 43,200 | 107,997 of 108,000 | 4,233 of 4,320 |
| Answers a second | 300 | **121** | **296** | 11.7 |
| Wrong; failed; refused | 0; 0.1%; 1% | 0; 0; 0 | 0; 1 ask; 2 asks | 0; 0; **2.4%** |
| Finish: median, p99 | p99 60 s | 43 s, 53 s | 59 s, **74 s** | 43 s, 55 s |
| First token, p99 | 10 s | 5.2 s | **10.3 s** | **10.3 s** |
| Cheaters evicted, and the slowest eviction | 30 s | 113, 6.5 s | 262, 7.8 s | 15, 7.1 s |
| Honest machines evicted; double or lost charges | 0 | 0; 0 | 0; 0 | 0; 0 |
| Answers that changed committee | | 3.8% | | 9.2% |
| Longest wait for a tick | 2 s | 1.92 s | 1.96 s | 1.75 s |
| MB an answer | 80 | 71 | 66 | 73 |
| Core-seconds an answer, all nodes | 1.5 at capacity | 1.81 | 1.55 | 1.68 |
| And outside any node on the volunteers' machines, mostly their tunnels | | 0.81 | 0.74 | 0.67 |
| The busiest gateway's machine, and its busiest process | 60% | 48%, 50% | **87%, 85%** | 25%, 22% |
| The busiest ledger replica, relay and registry, of one core | 60% | 45%, 34%, 44% | 50%, 53%, 41% | 18%, 20%, 4% |
| The largest volunteer | 1,000 MB | 328 MB | 453 MB | 316 MB |
| The median machine's load, seen from outside it | | 61 to 67% | 63% | 52% |

- **Why 300 missed.** Some machines lost up to a third of their processor time to other tenants, and nothing moved an answer off them. The gateways were nearly full too.
  At 120 the machines were as busy, and one lost 38%. But a token takes [two exchanges less](../decisions/eleven-exchanges.md), and [slow answers are moved](../decisions/the-slowest-answers.md).
- **What would limit 300 now is the volunteers' uplinks.** The last column put the target's load on each line, and missed twice. First tokens were late
  where a dealer had 14 requests or more, and newcomers were refused for six seconds after three evictions, when its spares had run out and a tenth of the volunteers were missing. A dealer [now takes 14, and not 16](../decisions/a-dealers-line.md). That has not been run again.
- **Extrapolated, not measured:** 300 a second would take about 205 such machines for the volunteers, and three quarters of each uplink. We expect the finish to hold, and the first token and refusals to be close.

**Growth.** 8 volunteers' machines gave 11.7 answers a second and 82 gave 121.1, which is 1.01 of proportion. Each was offered the same load for each machine, and neither was
pushed to its limit. Answers for each core-second of all nodes fell to 0.92, though the larger also had 2.4 times as many volunteers for each answer. The earlier version gave 0.98 from 17 machines to 169.

![Answers a second against the volunteers' machines](first-engine/machines.png)

### Deaths at the peak

The real federation, at df49cd1, served 300 a second for 235 s to 2,500 stand-ins (`docs/fleet.md` at 6005435), which compute nothing and then took 51 s an answer.
One of four gateways was killed at 145 s, and the ledger's leader at 200 s. **All 70,500 asks finished. None was refused, wrong, or charged twice.** [The figures](first-engine/deaths-300.json):

| | Four gateways | The 20 s after one died | Three, afterwards |
|---|---|---|---|
| The busiest gateway's machine, of 8 cores | 56% | 67% | 66% |
| Its desk, of one core | **64%** | 85% | 77% |
| The ledger's leader, of one core; its machine, of 6 | **68%**; 33% | 71%; 35% | 65%; 34% |
| The busiest relay, of one core; its machine, of 5 | 43%; 58% | 52%; 65% | 48%; 62% |
| The busiest registry and issuer, of one core | 33%, 35% | 36%, 36% | 37%, 37% |

So with four gateways no federation machine was above 60%, by its own count, but two kinds of process were above 60% of a core. From outside, where a virtual machine's
own overhead counts too, the median machine was 73% busy.

| Death | Answers touched | Time added: median, most |
|---|---|---|
| A host, at 120 a second | 73 | 3.9 s, 5.9 s |
| A gateway | 3,953 | 11 s, 19 s |
| The ledger's leader | the 2,005 asked in the 7 s around it | 1 s, 10 s |

A gateway's death takes the p99 past 60 s: it was 64 s over that run.

To run these again, follow [a trial on many machines](../../docs/TESTING.md#on-many-machines), with the maps under its sizing (`docs/fleet.md` at 6005435):

    blindpair workload --rate 120 --seconds 360 --seed 21 --lengths 600 300 --burst-share 0.05 \
        --volunteers 2500 --churn 0.05 --cheaters 0.03 > asks.jsonl

## Against the first working version

**A core-second gives 1.6 to 1.9 times as many answers, each takes 3 to 11% fewer bytes, and the p99 is 6 to 22 s shorter**, by the medians. The comparison leans against
today's code: [`first-working`](first-working.md) has no judges, cover or rounding of lengths to pay for.

The two took turns on a 32-core virtual EPYC that ran nothing else, clients included. In each of three rounds both played the same
workloads, with a new seed. No answer was wrong and no promise was broken. Today's code met the goals for one such machine like this:

| Runs that met the goal | At most 80 MB | At most 1.5 core-seconds | At least 15 answers a second |
|---|---|---|---|
| 600 + 300 tokens, no delay | 3 of 3 | 3 of 3: 1.35 to 1.41 | 3 of 3: 16.6 to 17.5 |
| Uneven lengths, no delay | 3 of 3 | 3 of 3, narrowly: 1.42 to 1.48 | 3 of 3: 15.9 to 16.0 |
| Uneven lengths, 20 ms | 3 of 3 | **None**: 1.95 to 2.08 | **None**: 13.1 to 14.7 by tokens, with only 15 offered |

These are all the runs, as seeds 301 to 303 with no delay, and 201 to 203 at 20 ms:

| 600 + 300 tokens with no delay, 21 asks a second for 100 s | `first-working` | 738cec1 | Medians, new over old |
|---|---|---|---|
| Volunteers x seats | 24 x 32 | 32 x 48 | |
| Finished, of 2,100 | 1,051, 1,104, 893 | 2,100, 2,033, 2,020 | 1.93 |
| Refused | 1,049, 996, 1,207 | 0, 67, 80 | |
| Failed | 0, 0, 0 | 0, 0, 0 | |
| Answers a second, from the first ask to the last answer | 8.5, 8.9, 7.0 | 17.5, 16.6, 16.9 | 1.98 |
| And by the tokens delivered from 30 to 100 s | 9.6, 10.3, 8.1 | 18.5, 18.0, 18.9 | 1.93 |
| Core-seconds an answer | 2.60, 2.49, 2.86 | 1.35, 1.41, 1.40 | 0.54 |
| Answers a core-second | 0.38, 0.40, 0.35 | 0.74, 0.71, 0.72 | **1.86** |
| MB an answer | 77.4, 77.3, 77.9 | 70.0, 69.8, 70.3 | **0.90** |
| Finish, median | 39, 38, 45 s | 21, 24, 29 s | 0.62 |
| Finish, p99 | 44, 41, 57 s | 33, 38, 42 s | **0.87** |
| First token, p99 | 7.1, 5.1, 8.1 s | 4.2, 5.2, 4.3 s | 0.60 |

| Uneven lengths with no delay, 21 asks a second for 100 s | `first-working` | 738cec1 | Medians, new over old |
|---|---|---|---|
| Volunteers x seats | 24 x 32 | 32 x 48 | |
| Finished, of 2,100 | 1,107, 1,084, 1,165 | 1,908, 1,923, 1,916 | 1.73 |
| Refused | 993, 1,016, 935 | 192, 177, 184 | |
| Failed | 0, 0, 0 | 0, 0, 0 | |
| Answers a second, from the first ask to the last answer | 8.7, 8.5, 9.2 | 15.9, 15.9, 16.0 | 1.83 |
| And by the tokens delivered from 30 to 100 s | 9.5, 9.8, 10.2 | 17.3, 17.6, 18.8 | 1.80 |
| Core-seconds an answer | 2.62, 2.62, 2.49 | 1.48, 1.48, 1.42 | 0.57 |
| Answers a core-second | 0.38, 0.38, 0.40 | 0.68, 0.68, 0.70 | **1.77** |
| MB an answer | 77.4, 77.2, 77.3 | 75.3, 75.1, 75.5 | **0.97** |
| Finish, median | 38, 37, 36 s | 26, 24, 34 s | 0.71 |
| Finish, p99 | 50, 51, 46 s | 44, 40, 44 s | **0.88** |
| First token, p99 | 7.1, 5.1, 6.1 s | 4.2, 4.2, 4.2 s | 0.70 |

| Uneven lengths at 20 ms, 15 asks a second for 70 s | `first-working` | 247c00c | Medians, new over old |
|---|---|---|---|
| Volunteers x seats | 24 x 32 | 88 x 26 | |
| Finished, of 1,050 | 395, 403, 436 | 1,050, 1,050, 1,045 | 2.61 |
| Refused | 619, 621, 611 | 0, 0, 5 | |
| Failed | 36, 26, 3 | 0, 0, 0 | |
| Answers a second, from the first ask to the last answer | 3.0, 3.1, 3.2 | 8.6, 8.8, 8.5 | 2.81 |
| And by the tokens delivered from 50 to 70 s | 5.6, 5.8, 6.0 | 14.5, 14.7, 13.1 | 2.47 |
| Core-seconds an answer | 3.54, 3.26, 2.91 | 2.03, 1.95, 2.08 | 0.62 |
| Answers a core-second | 0.28, 0.31, 0.34 | 0.49, 0.51, 0.48 | **1.61** |
| MB an answer | 88.6, 86.5, 79.6 | 76.8, 76.8, 77.5 | **0.89** |
| Finish, median | 69, 68, 66 s | 51, 47, 58 s | 0.75 |
| Finish, p99 | 84, 84, 80 s | 62, 59, 71 s | **0.74** |
| First token, p99 | 5.1, 5.1, 6.1 s | 5.2, 4.3, 5.5 s | 1.02 |
| Seconds that its cores waited for the physical machine | 15, 9, 1 | 7, 8, 141 | |

- **The margin under 1.5 on uneven lengths is thin:** about 1% in two runs of three. Before the last changes to the engine, shorter runs on another
  such machine [cost 1.60 to 1.66](the-other-half.md). Not all of the fall since need be the code's.
- Each version ran at its own defaults, and the times are of the asks that it finished. One run with no delay refused nothing, so it may have been short of capacity.
- With no delay, a turn was the uneven workload and then the other. In the old one's turns the cores waited 86, 75 and 355 s for the physical machine,
  and in the new one's 19, 20 and 72 s, which favours the new one.
- At 20 ms an answer takes most of a minute, so the rate from first ask to last answer is mostly ramp and drain. There the old one fails answers that it accepted,
  and their cost falls on those that it finished. [More volunteers made it worse](first-working.md#an-earlier-comparison); more with far fewer seats were not tried.

To run it again, install the old version in `../first` [as the journal says](first-working.md#running-a-trial-on-it), and read each `report.json`:

    for seed in 301 302 303; do
        .venv/bin/blindpair workload --rate 21 --seconds 100 --seed $seed --lengths 600 300 > asks.jsonl
        ../first/.venv/bin/blindpair trial asks.jsonl --out /tmp/old-$seed
        .venv/bin/blindpair trial asks.jsonl --out /tmp/new-$seed
    done

For uneven lengths, leave out `--lengths`. For the last table, also use `--rate 15 --seconds 70` and its seeds, and give both trials `--round-trip-ms 20`.
The rate by tokens is from `history.jsonl`: each finished answer counts for the share of its `pieces` that arrived in the window.

## Against cores

One machine runs everything, the clients too, with no delay. It is offered 1.2 asks of 600 + 300 tokens a second for each core, and refuses what it cannot take.
The rate is counted from the tokens delivered between 30 s and 80 s. The seed was 3018048669.

| Cores | Answers a second | For each core | Core-seconds an answer, all nodes | Finish p99 | Failed |
|---|---|---|---|---|---|
| 2 | 1.4 | 0.71 | 1.29 | 38 s | 0 |
| 4 | 3.2 | 0.80 | 1.09 | 42 s | 0 |
| 7 | 6.8 | 0.97 | 0.90 | 27 s | 0 |
| 11 | 9.4 | 0.86 | 0.99 | 27 s | 0 |

![Answers a second against cores](first-engine/cores.png)

Small machines do worse for each core, since the federation's 18 nodes and at least eight volunteers cost something even when idle.
The sizes were run one at a time, beside other benchmarks on other cores. **Seven cores were run twice.** The first run gave 4.4 a second, with a p99 of 51 s, and its
nodes used only about 4.3 cores, so other work had probably taken the rest. The table has the second, in which we watched that none did.

## Ordinary days

People ask 0.3 times a second, for 600 + 300 tokens at 20 ms. On 40 volunteers, all 36 asks finished, beside 41 cover (`docs/cover.md` at 6005435) questions. The seed was 1286960352.
The first token took a median of 3.2 s, and the answer 33 s; the slowest took 4.2 s and 35 s. Each question moved 25 MB, with the idle traffic.
A volunteer's month (`docs/cover.md` at 6005435) comes to about 67 GB.

## Ordinary homes

Eight volunteers are 50 ms apart. Each has 20 Mbit/s up, [behind a router's queue](../decisions/local-network.md), and lends 18.
They are offered 90 asks of one length in three minutes, which is more than they can take. The seed was 2244447284.

| Answer tokens | Finished | Failed | Refused | Finish: median, p99 | MB an answer | Answers a second for each home |
|---|---|---|---|---|---|---|
| 100 | 49 | 0 | 41 | 37 s, 41 s | 28 | 0.034 |
| 150 | 37 | 0 | 53 | 55 s, 58 s | 40 | 0.025 |
| **200** | 34 | 0 | 56 | 71 s, 74 s | 51 | **0.019** |
| 250, 300 | 0 | 0 | 90 | | | |

![Finish times and outcomes on homes, by the answer's length](first-engine/homes.png)

- **200 tokens is the longest answer that fits 90 s**, since lengths go in steps of 50. A longer ask is refused at once, and told what would fit.
- 250 would only just miss. When a gateway was made to accept them, 16 of 25 finished, in 82 to 87 s, and 9 failed.
- The first token takes up to 9.2 s, and took 10.2 s in an earlier run, one of two more whose rates and finish times were within 7% of these.
- A home carries one such answer in 52 s. The peak would take about 16,000 homes (extrapolated), so homes alone cannot carry it.
- The limit is a home's three seats for dealing, which use two fifths of its line.
- The line loses no packets, and nobody else in the home uses it. The margin at 200 tokens is 10 to 13 s, and either could use that up.

[The journal](../decisions/ordinary-homes.md) tells of two faults that this benchmark found, and of volunteers whose 100 Mbit/s are full.

## How cost grows

The engine alone: four members of a committee in one process, without links, polls or delay. A running network at 20 ms adds 2 to 4% to the bytes of an
answer of 600 + 300 tokens, and about one core-second.

![MB and core-seconds against prompt, answer and batch](first-engine/growth.png)

| | `tiny` | `small` |
|---|---|---|
| 600 + 300 tokens, alone: MB | 68.5 | 4,960 |
| The committee's core-seconds | 0.75 | 87 |
| Exchanges | 3,311 | 26,179 |
| Waiting for those at 20 ms, by arithmetic | 33 s | 262 s |
| Each further token of answer | 0.217 MB, 11 exchanges | 2.7 to 4.5 MB, 34 exchanges |
| Each further byte of prompt | 0.002 MB, next to no exchanges | 2.9 to 4.4 MB, 25 exchanges |

- **The answer's length sets the cost** of `tiny`: bytes, processor and time are all in proportion to it. A token takes 6.2 to 7.2 round trips, and up to 8.7 at 20 ms when every seat is taken.
- **A prompt is nearly free, and that is a gift of having two layers.** Only its last 32 positions need attention of their own. So are retries,
  which start from a longer prompt. A deeper model loses this: in `small`, with four dense layers, a byte of prompt costs as much as a token of answer, and each dearer than the last.
- **A batch saves no bytes**, and no processor beyond about four. An answer waits for its whole batch's work: a host computes for 0.3 s during a lone answer,
  3.3 s in a batch of 16, and 9.5 s in one of 48. On a network a host also pays for each wake-up, so there [larger batches are cheaper](../decisions/a-volunteers-overhead.md).

## Memory

The soak runs two networks side by side, with 48 seats a volunteer, the most that one takes by default. Six volunteers at 20 ms get 1.2 asks a second
for 30 minutes, in batches of about 25. One cheats and is evicted, two are killed, and each is replaced. Four more have every seat taken once, and then idle.

![Resident memory over the soak](first-engine/soak.png)

| A volunteer | Resident MB | Limit |
|---|---|---|
| New and idle | 73 | 100 |
| Idle for 29 minutes, after every seat was taken | 91 to 95, and no more at the end | 100 |
| Idle after the 30 busy minutes | 92 to **99** | 100 |
| Idle after every seat was taken, with 2,515 machines on the roster (`bench idle`) | 95; 98 at a6a6476 | 100 |
| In batches of about 25 | 340 to 540 | 1,000 |
| In batches of 47, just after a pair was lost | 600 | 1,000 |
| Every seat taken: 48 hosted, and as many dealt for | 654 | 1,000 |

Nothing grows with time, but **a busy volunteer keeps the memory of its largest batch until its load has halved.** That makes the steps in the plot. The rise at the quiet network's
end is one last ask. Its seats bound a volunteer: with its spare ones too, 71 answers took 781 MB in an earlier soak, when tape was a tenth smaller. That did not happen in this one,
and we extrapolate under 950 MB. Answers far longer than 300 tokens take more, and were not soaked. **An idle volunteer has next to no margin.**

A gateway stayed at 103 to 120 MB from the second minute on. Relays, issuers, registries and cover moved by under 2 MB, and judges by 10 MB once, for their first dispute.
A ledger replica went from 129 to 156 MB, most of that in the first 20 minutes: it keeps a record of each token (`docs/limits.md` at 6005435).

All of the busy network's 2,160 asks finished, with a p99 of 59 s. The seed was 3461920881. In an earlier soak, which shared its cores with other tests, 29 failed, explicitly, at the first kill.

## Sizing a federation

For answers of 600 + 300 tokens, 20 ms inside a pair, and volunteers with a core and 100 Mbit/s up.

**Measured**, once each:

| Questions a second | Where | Volunteers | Pairs | Gateways | Relays | Core-seconds, MB each | Finish p99 |
|---|---|---|---|---|---|---|---|
| 12 | [many](#the-target-on-many-machines) | 100 | 43 | 1 open, 25% busy | 2 | 1.68, 73 | 55 s |
| 15 | [one machine](the-other-half.md#the-runs) | 88 | 44 | 2 | 2 | 2.09 | 60 s |
| 120 | [many](#the-target-on-many-machines) | 2,500 | 550 | 2 of 8 cores, 48% busy | 9 | 1.81, 71 | 53 s |
| 165, when a token took 13 exchanges | the same | 2,500 | 1,150 | 4 of 8 cores, 61% busy | 20 | 1.91, 67 | 61 s |
| 300, likewise | the same | 2,500 | 1,150 | 4 of 8 cores, 87% busy | 20 | 1.55, 66 | 74 s |

Only at 12 and at 120 did the volunteers keep to 100 Mbit/s.

**Extrapolated** from those, at 1.8 core-seconds and 73 MB a question, and a cover floor of 12, which is no longer the default. None of these federations has been run.

| Peak, a second | With cover | Volunteers | Pairs (`max_pairs`) | Cores busy, all nodes | Gateways x cores | Relays | Cover nodes | Cover on a quiet day |
|---|---|---|---|---|---|---|---|---|
| 1 | 8 | 70 | 20 | 14 | 2 x 2, one open | 2 | 3 | 12 cores, 4.5 Gbit/s |
| 10 | 16 | 135 | 55 | 29 | 2 x 2 | 3 | 5 | 24 cores, 9 Gbit/s |
| 30 | 34 | 280 | 115 | 61 | 2 x 4 | 4 | 5 | the same |
| 100 | 104 | 860 | 350 | 190 | 2 x 8 | 8 | 5 | the same |
| 300 | 308 | 2,550 | 1,050 | 550 | 4 x 8 | 22 | 10 | 48 cores, 18 Gbit/s |

- **Cover** costs a cover node 0.15 core-seconds a question.
- **Volunteers**: 8.3 for each question a second. Uplinks set that: answers then fill three quarters of what they carry. That is the load of the run at 12 a second, whose
  [first tokens were late](../decisions/a-dealers-line.md), so it is the least that may do.
- **Pairs**: 3.4 for each question a second, which keeps batches near 14. The floor needs 20.
- **Gateways**: 0.047 core-seconds a question, and at most 100 questions a second each, with [fronts](../../docs/guides/runbook.md#a-busy-gateway-or-relay). The table lets one be lost at the peak, from 100 a second on only just.
  With stand-ins, one of 8 cores was [56% busy at 75 a second, and 66% at 100](#deaths-at-the-peak). Its desk is one process, which then took 77% of a core.
  One opens for every `seats_per_gateway` seats, as far as there are any. The rule's 5,000 is what one with fronts can fill; raise it if volunteers offer far more seats than will be used. Each that opens splits the crowd and needs its own floor, so have no more than you need:
  at 300 a second, three keep linking (`docs/anonymity.md` at 6005435) under 1% and four only just reach it.
- **Relays**: one process for 15 questions a second, and one to spare.
- **The rest** hardly grows: three ledger replicas, four registries and two to four issuers, each under half a core at 300 a second, and [5 to 12 judges](../../docs/protocol/disputes.md#hearings).
