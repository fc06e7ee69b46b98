# Half the work for an answer

**Status: holds.**

## The problem

Volunteers took over four fifths of an answer's 2.3 core-seconds, and [tuning had run dry](a-flat-profile.md). The goal was 0.45 of that at twice the rate, and 0.7 with the old model.
[The new model](six-exchanges.md) has its own entry. This one has the changes that keep a model's function. **Both goals were missed:** [RESULTS](../../docs/RESULTS.md#the-main-job) has the whole.

## What each change gains alone

[`volunteers_only.py`](half-the-work/volunteers_only.py) runs four real volunteers 20 ms apart, with a fixed batch. All the variants of a table ran at once, three times, on five crowded cores. Equal variants agreed to 1%.
Each figure is the ratio of the volunteers' core-seconds, with the change and without. No answer was wrong, but in the most starved runs none had ended yet.

| With the old model, at batch 8 | Ratio |
|---|---|
| The kernel's tuning from 93834844, against ee594123 | 0.99, 0.96, 0.97 |
| One native call for an exchange, and round hashes in C | 0.96, 0.95, 0.99 |
| Lots of 18 | 0.88, 0.92, 0.90 |
| Running sums, and fewer openings for a prompt | 1.00, 0.98, 0.94 |
| **All of those** | **0.84, 0.82, 0.82** |
| Left out: 16 roots, and the PCG from level 4 | 0.93, 0.94, 0.95 |

| With the new `tiny`, at batch 14 ([the switches](half-the-work/variants.py)) | Ratio |
|---|---|
| Lots of 18 | 0.85, 0.82, 0.88 |
| 16 roots, and the PCG from level 4 | 0.90, 0.90, 0.92 |
| Of that, the PCG's level alone | 0.95, 1.01, 0.99 |
| CPython 3.12, 3.13 and 3.14 against 3.11, one run | 0.99, 0.97, 0.97. In another, 3.14 gave 1.00 |
| Left out: the partner's socket in C | 0.99, 0.97, 0.97 |
| Left out: two batches interleaved | 1.09, 1.10, 1.07 |

Those runs count a window of 30 s, which flatters whatever deals further ahead: it made lots of 36 seem to gain 13%, and `tiny-0.6` to reach 0.72. So these count whole answers, from the first envelope to the last token.

| Whole answers, at batch 14 | Ratio |
|---|---|
| Lots of 18, against 9 | 0.86, 0.86, 0.86 |
| Left out: lots of 36, against 18 | 0.95, 0.95, 0.92 |
| **`tiny-0.6`, against ee594123 at batch 7** | **0.76, 0.76, 0.78** |
| **The new `tiny`, against the same** | **0.49, 0.49, 0.51** |

## The whole federation

These runs were of [the main job](../../docs/RESULTS.md#the-main-job), but lasted 75 s, and not the baseline's 90.
Commit bf18f407 and 0.6.0 took three turns on one virtual AMD EPYC of 32 cores, with new data each time. No accepted request failed. Rates and core-seconds are of the steady window, and leave out [the asker's replay](../../docs/RESULTS.md).

| | Goal | 0.7.0, offered 22 a second | 0.6.0, offered 11 | Ratio of the medians |
|---|---|---|---|---|
| Answers a second | 2 times | 17.8, 18.5, 18.7 | 9.8, 8.9, 10.8 | **1.88** |
| Core-seconds for an answer | 0.45 times | 1.25, 1.19, 1.19 | 2.31, 2.49, 1.99 | **0.52** |
| The volunteers' part | | 1.05, 1.00, 1.01 | 2.00, 2.12, 1.71 | 0.50 |
| The ledger's part | | 0.12, 0.11, 0.11 | 0.19, 0.24, 0.18 | 0.58 |
| Refused | no more | **29, 27 and 30 of 1,650** | 0, 1 and 0 of 825 | |
| Time to finish, median | | 39, 35, 37 s | 40, 42, 34 s | 0.92 |
| Time to finish, p99 | no longer | 55, 48, 50 s | 53, 57, 40 s | 0.94 |
| First token, p99 | 10 s | 6.4, 5.4, 6.4 s | 5.5, 6.5, 4.4 s | |
| MB for an answer | | 16.6, 15.7, 15.9 | 24.0, 24.3, 24.2 | 0.66 |

We did not trace the refusals. In one run of 0.7.0 a cheater stayed in for 93 s ([D9](../../docs/KNOWN-ISSUES.md)), and two of 0.6.0 broke the promise of a 2 s wait.

We guessed that the refusals came from the gateway's intake, and would go once that was mended. But runs of 90 s at ff28fe64 refused far more, and those are in RESULTS.
Even here fewer were answered than asked, so a longer run must refuse more. The two commits never ran in turns, so a slowdown between them is not ruled out: an answer's core-seconds rose by 14%, where 0.6.0's rose by 2%.

The README once quoted one run of an earlier engine on 14 cores. There 38 volunteers were asked 4 questions a second, and all 360 answers equalled the reference, in a median of 32 s.

## One call, and no second path

A study had added a second, lean kind of cohort, which the lab's cheaters could not reach. Here there is only one. The kernel takes both frames, runs the stage and leaves the next frame.
**The words that count as sent are those that the frame held,** since the kernel copies them back to the rows. So a cheater that edits the frame signs for its lie, and every test of tampering and noise runs the real path.

A lot has 216 round hashes of about 600 bytes. BLAKE3 hashes so short a message one block at a time, and each took a call from Python. BLAKE2b needs only the kernel's own vectors of words, so each lane takes a message, on ARM too. The plain kernel has `hashlib`'s.

## How long a lot may be

Lots of 18 for every answer would have broken three limits that were made for nine: the gateway's 15 s at round trips of 250 ms, a host's 5 s for a chunk on a full line, and the even flow of a short answer.
We began to raise each. The rule that replaced them is that **a lot of more than nine is at most a sixteenth of its answer.** Any answer that is in time then has a lot every 6 s, and short ones are cut as before.

| What longer lots broke | The cure |
|---|---|
| With the old history, a seat no longer fitted 200 MB | They waited for running sums |
| A volunteer of 300 MB refused long answers that it had offered | A seat is sized by the longest answer: 25 MB, where the usual one needs 22 |
| The gateways' table missed the lots that wait behind a prompt | It counts them |
| A study had twice lost attempts under overload, once to a "silent" dealer. So did one run of ours, under a profiler | See below |

In our run only dealers' links were cut, all at once. Chunks had stood in for pings, 0.65 s apart. With longer lots the pings were 1 s apart again, and so a pause of 2 s could pass the 3 s of silence. They are now 0.75 s apart.
That is an inference, since the run did not repeat. Eight volunteers on one core then finished 80 answers of 80 with `tiny`, and 56 of 56 with `tiny-0.6`.

Lots gained more than we had expected: each costs a committee about 8 ms. We left lots of 36, since a failover would redo twice as much, and a home's text would come every 5 s.

## Seats

A core now has 96 seats and not 48, and 1,500 MB have 54 and not 30. A line has as many as before, since a chunk is a third larger and must still come in time. Dearer models are counted by all their bytes, and have at least the seats that they had.
The old model keeps 32 roots: 16 would add about 2.6 MB to each of its answers, and lines are what homes lack.

## Tried, and left out

| Idea | Result |
|---|---|
| The partner's socket [in C](half-the-work/socket.c) | 2%, for reading OpenSSL's handle from a private structure. A check rides on over half of a full pair's passes, and those frames need Python. All of TLS and the links is 13% of a volunteer, most of it for chunks |
| Two batches on each pair | Twice the wake-ups, and no answer came sooner: 51 and 41 s against 51 and 40. A host computes for under 1 ms of each exchange's 11, and both do so at once, so there is little to overlap. We ran it only on crowded cores |
| Asking for two chunks at a time | 0.99, in one run, and half the slack |
| The PCG's outputs bypass the cache | 0.92 of its own time, but 1.02 for a volunteer |
| Huge pages for the heap | 1.00 |
| Not re-arming a reader after a write; writing at an instant without `epoll` | 1.02 and 1.00, in one run |

## What stands in the way

By `perf`, at batch 14, with each sample given to the innermost Python function:

| | Share | Why it stays |
|---|---|---|
| The scripts | 27% | A token's 965 instructions take 190 µs. The dearest has 15 |
| The PCG | 24% | See below |
| TLS, links and slots | 16% | 14 MB pass two ends each, and every wake-up finds the caches cold |
| Checks, hashes, signatures and pads | 8% | |
| All other Python | 25% | No function has over 1% |

We had expected the shell to be the next bottleneck. But over half is still the kernel's C, which runs at less than half its peak on cores that are shared.
The PCG took 8.3 ns an output, against a floor of 4. Without any taps it took 3.5, with a base that fits the first cache 5.4, and with one that fits the second 6.9. So no one level of memory is to blame.
The next tenth needs fewer outputs, longer lots or fuller pairs.
