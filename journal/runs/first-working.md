# The first working version

**Status: superseded.** It is of code from before 0.7.0.

Later versions are measured against this one.

| | |
|---|---|
| Tag | `first-working` |
| Commit | `fe53ceb41774c62d7d9767e042adb48aaacbb8f8` |
| Subject | Start a whole network with one command, and answer a paid-for question through it |

At this commit a 600-byte prompt goes through an issuer, a relay, a gateway, two dealers and two hosts,
and 300 tokens come back equal to the reference, charged once on three etcd replicas, with four
payouts. `tests/lab/test_main_job.py` holds that. There are no judges and no cover yet.

The roles were written apart, against interfaces agreed first, and the first question put to the
assembled network was answered correctly. We had expected integration to be the slow part.

## Measurements

All on one 32-core virtual machine that was also doing other work (load 8 to 31), so times are on the
slow side. Every answer was compared with the reference.

**A lone ask**, 600 + 300 tokens, with 8 volunteers, timed around the `ask` command:

| Round trip between hosts | Seconds |
|---|---|
| none | 7.0 (one run) |
| 20 ms | 50.2, 49.0, 48.8 |

**Short trials** of `workload --rate 2 --seconds 60 --seed 1` (120 asks), with every process, clients
included, held to four cores, and 8 volunteers. One run each.

| | No delay, 12 seats | 20 ms, 48 seats |
|---|---|---|
| Finished, refused, failed, wrong | 106, 14, 0, 0 | 120, 0, 0, 0 |
| Answers a second, first ask to last answer | 1.35 | 1.00 |
| Finish, median and p99 | 24.1 s, 34.1 s | 58.1 s, 70.1 s |
| First token, p99 | 4.1 s | 5.1 s |
| Core-seconds an answer, all nodes | 1.96 | 1.93 |
| MB an answer, all nodes | 75.8 | 76.6 |

The first trial was limited by its cores. The second was not at capacity: its rate is low because each
answer takes a minute of a two-minute trial.

## An earlier comparison

[The latest](the-first-engine-measured.md#against-the-first-working-version) replaced one with 42660f2, which had 13 exchanges a token and 24 volunteers. Medians of three, old then new,
on uneven lengths: with no delay and 18 asks a second, 2.61 and 1.67 core-seconds, 77 and 68 MB, and a p99 of 46 and 41 s. At 20 ms and 15 a second, 2.92 and 2.10, 80 and 70 MB, and 80 and 71 s.

At 20 ms this version left half the machine idle, so we tried giving it more, once each, with seed 0. At its defaults it finished 384 and failed 49.
With 48 volunteers of 32 seats it finished 498 and failed 318, at 5.2 core-seconds. With 64 of 30 it gave no report within four minutes.

## Running a trial on it

`trial` came a few commits later. These runs took `lab/` and `cli/` from that commit, 6f7e76e, "Play
workloads and faults on a local network, and judge every promise", and left every role and the engine as tagged:

    git worktree add --detach ../first first-working && cd ../first
    git checkout 6f7e76e -- blindpair/lab blindpair/cli && make install
