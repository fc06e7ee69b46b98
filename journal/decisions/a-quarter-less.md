# A quarter less, and what we got

**Status: holds.**

## The problem

After [half the work](half-the-work.md) an answer still cost 1.3 core-seconds, where the goal was about 1.05. Volunteers took 1.1 of that, so we set out to take a quarter off them. **We took off about a sixth.**

## Had the engine become slower?

Commit bf18f407 had given 0.52 of 0.6.0's cost in runs of 75 s, and ff28fe64 gave 0.58 in runs of 90. In one run side by side, bf18f407's volunteers took 0.874 core-seconds and f061cf8b's 0.868. Between them nothing that a pass runs had changed but the reading of a frame. So we found no slowdown.
The lab's timing taps were about 1.5% of a volunteer's samples, and 0.6.0 has none. `--program .venv/bin/blindpair` leaves them out. We take the rest to be overload, which a longer run deepens, but did not show it.

**The eight failures** of an overloaded `tiny-0.6` were not kept, so we could only look for their like. Ten volunteers on four cores were offered twice what they carried: they refused 97 of 248, and failed none.
When other programs took most of those cores after about 40 s, 84 accepted asks failed, all by passing their 90 s. In the run with the eight, an answer's cost had risen from 1.95 to 2.80 core-seconds, and the p99 was 88 s. So they were probably admitted by a pace that the machine then lost.

## Where a volunteer's time went

We sampled 16 real volunteers in a real federation, each thread every millisecond of its own time, with the Python stack and the instruction's address.

| | Share |
|---|---|
| The PCG, at hosts and dealers | 20% |
| Scripts | 19% |
| Dealers' links: instants, pings, requests and chunks | 18% |
| The partner's link, and the Python around each exchange | 17% |
| The Python around each lot, with checks, hashes and signatures | 15% |
| The tick, the loop and the rest | 11% |

No Python function had over 1.2% of its own. What costs is the first call after a wake-up, so we looked for wake-ups to remove, and for work that could share one.

## What each change gains alone

The method is [the earlier one](half-the-work.md#what-each-change-gains-alone): `PAIRS=1 volunteers_only.py`, with all variants at once on four crowded cores. Batches were 12 to 18, with two or four dealers. Every answer was exact.
Each figure is one run's ratio of the volunteers' core-seconds, with the change and without. Equal variants differed by up to 4% while the machine was busiest.

| Change | Ratio |
|---|---|
| Calm dealers' links are read, and asked, by ticks | 0.95, 0.97 |
| Checks wait for each other, and offers for a check | 0.97 |
| Short lines and packed fields in the scripts | 0.97 |
| The PCG takes its base in three parts | 0.99. Its own time: 0.90 |
| Large tables of small weights are kept as bytes | 0.95. The products' own time: 0.69 |
| **All those, against f061cf8b** | **0.87, 0.89, 0.86** |
| A busy volunteer joins its pages into huge ones | 1.01, 0.93, 1.00, 0.95, 0.93 |
| Frames of up to four records take the short path, at batch 18 | 0.98, 1.00, 0.99 |

The whole federation then ran once on 32 cores, without the bytes and the larger frames. Its volunteers took 0.95 core-seconds, where they had taken 1.12 and 1.14 in earlier runs. The ledger had meanwhile gone from 0.12 to 0.05. [The final runs](#the-final-runs) gave 0.92 to 1.01.

**By ticks.** By count, with some thirty dealers' links nearly every instant of the slot scheduler was in use, for one ping or one request. Each takes three wake-ups, so they outnumbered the exchanges. But a host holds three lots in hand, and can wait a quarter of a second.
A longer period for all would have added most of a second to each start, which takes a dozen instants. So only a request that begins, falls behind or runs fast is served at once. The price is that a host hears of its dealer's end up to 0.25 s later.

**Checks together.** At batch 14 more than half of the passes had a check, and so four exchanges on the long path and a signature each way. A check may now wait for a third of its lot, and for half as many passes as there are requests. So a lone answer never waits.
It also waits for no more than a third of the next step, or one request could have two checks open. The price is up to 0.5 s more between two pieces of text. A liar learns nothing from the longer run, since no argument counts rows.

**Huge pages** had been tried, and had shown nothing. Over a whole answer they again showed nothing, probably since new pages must be cleared. They gain in a volunteer that stays busy, and more if the interpreter's own memory is joined too.
Advice on the heap would let the system fill what we have trimmed, behind our back. So pages are joined once, as the load grows, and only up to 42% of the memory that is lent. That needs Linux 6.1.

## The runs before

Commit ff28fe64 and 0.6.0 took three turns at [the main job](../../docs/RESULTS.md#the-main-job), with new data for each run. Only ff28fe64 timed its own steps. In its first turn the machine's host withheld 390 core-seconds, against 46 and 89 in the others.

| | 0.6.0, offered 11 a second | ff28fe64, offered 11 | ff28fe64, offered 22 | `tiny-0.6`, offered 22 |
|---|---|---|---|---|
| Answers a second | 9.0, 10.1, 9.5 | 11.3, 10.7, 11.1 | 10.7, 17.1, 15.7 (**1.65**) | 11.3, 11.4, 8.0 (1.19) |
| Core-seconds for an answer | 2.57, 2.23, 2.36 | 1.17, 1.36, 1.25 (0.53) | 1.71, 1.32, 1.36 (**0.58**) | 1.97, 1.94, 2.80 (**0.83**) |
| The volunteers' part | 2.22, 1.92, 2.01 | 0.95, 1.09, 1.01 | 1.41, 1.12, 1.14 | 1.67, 1.62, 2.39 |
| The ledger's part | 0.22, 0.20, 0.21 | 0.14, 0.18, 0.15 | 0.16, 0.12, 0.13 | 0.16, 0.18, 0.23 |
| Refused | 56, 0, 0 of 990 | 0, 0, 0 of 990 | **823, 133, 380 of 1,980** | **963, 990, 1,067 of 1,980** |
| Accepted, and failed | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, **8** |
| Time to finish, median | 46, 37, 39 s | **26.1**, 25.9, **26.1** s | 64, 43, 49 s | 65, 66, 74 s |
| Time to finish, p99 | 64, 52, 52 s | 30, 33, 32 s | **81, 60, 71 s** | **81, 80, 88 s** |
| First token, p99 (goal: 10 s) | 8.4, 6.2, 6.4 s | 4.4, 5.3, 5.3 s | **20.7**, 7.5, **10.4** s | **11.5, 10.1, 11.4 s** |
| MB for an answer | 24.3, 24.3, 24.3 | 16.2, 16.6, 16.3 | 18.6, 16.6, 17.0 | 25.7, 26.5, 29.8 |
| A wait that broke the promise of 2 s ([G9](../../docs/KNOWN-ISSUES.md)) | **3.06 s**, none, **2.06 s** | None | **2.05 s**, none, none | None, **2.00 s**, none |

With `tiny` at 22 a second, refusals began after 28 to 47 s. The commonest reason was that no committee was free in the first and third runs (466 and 320 times), and that the network was busy in the second.

## The final runs

One run of 387d7401 at 22 a second gave 20.4 answers a second, for 1.07 core-seconds. It refused 2 of 1,980, with a p99 of 48 s. In that turn 0.6.0 gave 7.7, for 2.75, while the host withheld 167 core-seconds.
Against 0.6.0's runs above, that looked like 2.15 times the answers for 0.45 of the cost. **Three turns did not bear it out.** Commit 842d4e25 gave 1.99 times and 0.50, and 0.74 with `tiny-0.6`, so all three goals are missed. [RESULTS](../../docs/RESULTS.md#the-main-job) has every run.

The new model accounts for 0.55 of the 1.13 core-seconds saved. The ledger's part fell to about a quarter, but the volunteers' only to 0.52, and they are now nine tenths of the cost.
The first run of `tiny-0.6` cost 2.30 core-seconds, where the others cost 1.66 and 1.68, and 19 accepted asks passed their 90 s. The host withheld only 3 core-seconds of it, and we did not find the cause. So a lost pace may not be all that lay behind [the eight failures](#had-the-engine-become-slower).

| Each run's `--seed` | First turn | Second | Third |
|---|---|---|---|
| 0.6.0 | 3146557749 | 3513173625 | 3475770611 |
| `tiny-0.6` | 442646913 | 2911220257 | 3838419265 |
| `tiny` | 2312333132 | 1850696811 | 2211030584 |

## Tried, and left out

| Idea | Result |
|---|---|
| Fetching the next row's lines while one runs | 388 ms of the kernel against 387. The fetches cost what they saved |
| Four twins in the PCG, also with the base in parts | At best 0.80 to 0.94 of the old time for an output, where two twins in parts gave 0.81 to 0.93. It seems to follow the bytes, and not the lines |
| The PCG's outputs bypass the cache | 0.96 of its time in a volunteer, against 0.90 for three parts |
| Four parts; reading two taps in one load | The same as three |
| The PCG's trees from level 3 | 0.99, 0.99, 0.99, for 0.3 MB by count, and a quarter more targets for a search of the offset |
| Lots of 36 | Not run again. Text would come every 3 s, which is all that a gateway's death may pause it |

## What stands in the way

The kernel is now about two fifths of a real volunteer, and the PCG is half of that. It takes 7 to 11 ns an output where its trees alone take 2.
A loop that only gathers from 256 kB to 1 MB took 0.8 to 1.05 ns a tap on these shared cores, and an output has five. So its rest is the gathers, and only fewer outputs or fewer taps would help: another model, or other parameters of LPN.

At batch 9 the partner's link and the short path took about a sixth, of which two thirds were the system's read, write and wake-up. All else is a hundred functions of under 1%.
