# What a volunteer spends outside the engine

**Status: holds in part.** See [dealing on other threads](dealing-on-other-threads.md).

Trials on a 32-core virtual machine that other work shared, with `tiny`. Timings of the same code there differ by 10% and
more, the engine was being rewritten at the same time, and **each figure is one run** unless it says otherwise.

## The profile

Eight volunteers at 20 ms, each hosting 20 answers of 600 + 300 tokens and dealing for 20. Samples of `perf` in 10 s, all eight:

| | Before | New links and bundles | And the engine's recorded circuit |
|---|---|---|---|
| All | 24,550 | 21,790 | 15,770 |
| The engine's C, NumPy and BLAKE3 | 10,640 | 9,710 | 7,990 |
| Python | 6,650 | 5,990 | 3,500 |
| The C library, mostly copies | 3,690 | 3,040 | 1,680 |
| The kernel | 1,480 | 1,430 | 1,180 |
| OpenSSL | 1,160 | 1,020 | 920 |
| From a frame's arrival to our answer, mean | 1.97 ms | 1.72 ms | 1.28 ms |
| Finish, median | 54 s | 52 s | 49 s |

The engine's row fell by 9% in the second column without being touched, so **this trial shows no gain beyond the noise**.
The shell was a fifth of a volunteer, spread thinly. The costs that mattered are those that eight volunteers on loopback
do not have, and we found them by building each situation apart.

## A wake-up for every packet

On loopback a megabyte arrives in four pieces. On a real link it arrives in 700, and each one woke Python. Two processes
in a network namespace, at 100 Mbit/s with packets of 1,500 bytes; the receiver's processor time for 1 MB, three runs, alternating:

| The event loop's TLS | OpenSSL on the socket | And `SO_RCVLOWAT` |
|---|---|---|
| 16.8, 17.7, 15.2 ms | 19.5, 12.8, 12.4 ms | **2.9, 2.3, 2.3 ms** |

At 60 MB of tape, that is 0.8 core-seconds an answer which no trial on one machine would ever have shown. A frame's header says
how much is coming, so the kernel is asked to wake us when most of it is there: 24b9134, "Wake a link's reader for most of a
frame, and not for every packet".

## A link for every request

Among 2,500 machines a dealer and its host meet once. d492859, "Let OpenSSL read and write each link's socket itself":

| | The event loop's TLS | OpenSSL on the socket |
|---|---|---|
| An open link that has carried 1 MB: sender, receiver | 1.1 and 3.0 MB | 0.07 and 0.07 MB |
| 1 MB on loopback, both ends, two runs | 2.1 and 2.0 ms | 1.6 and 1.8 ms |
| A small frame each way, after 5 ms asleep | 0.08 to 0.16 ms | 0.10 to 0.18 ms |
| A handshake, each end | 3.5 ms | 4.1 ms |

We built it for speed, and kept it for memory. Handshakes come to 16 ms an answer, and we left them. Dealer and host now ping
once a second and not twice, since each of them has dozens of such links.

**It brought a bug.** After a reset, uvloop calls a socket's reader once more and then keeps a dead watcher. That stopped 4 nodes
in 104 kills on many machines, and left other such links deaf until their deadline. A test now holds both.

Variables that outlived their use kept more: 2.8 MB in each dealer's generator, by `tracemalloc`, and the last chunk in the tasks
at both ends of each link.

## Messages to the gateway

Tokens went four times a second for each request, which would be 44,000 frames a second at each of three gateways. Now a volunteer
with more than 8 requests sends one bundle a second to each, with its lease. The first and last tokens go at once.
A dead host takes its unsent tokens with it. With 24 volunteers at 10 ms, and 8 hosts killed:

| Tokens go | Answers hit | Seconds added: median | Most |
|---|---|---|---|
| four times a second | 21 | 3.3 | 4.8 |
| once a second | 27 | 3.9 | 4.9 |

So a quiet volunteer keeps the old pace. With 12 volunteers at 3.5 asks a second, where each kill moved about 18 answers, they lost
4.9 s at the median and **5.9 s at most, against an aim of 5**. The same run at the old pace is no comparison: it refused 61 asks, and answers lost up to 30 s, for a reason that we did not find.
The two hosts send at their own moments, so the gateway dates a count by the host that is behind; else a pace could look 30% too slow.

## Wrong guesses

- **That dealing holds frames up.** We stamped every frame and chunk. A frame waited 0.25 to 0.33 ms for dealing on average, and 0.05 ms once the
  engine was faster: 0.2 s an answer. Dealing only in the gaps between frames, or in a thread, was therefore not built.
- **That the allocator costs.** Two runs each, in core-seconds for a short answer: 0.70 and 0.77 as it is; 0.69 and 0.78 if it never gives memory back;
  0.72 and 0.86 with huge pages as well.
- **That copies of tape are the prize.** Three could still go, for about 4% of a volunteer, if frames and chunks became views. Not built.
- **That asking the time is free.** The throttle read the processor's clock for every frame. That was 0.5% here, and 8% of a host's samples on
  other, busier machines. It is now read only if less than a core is lent. The gain has not been measured there.

The local network's delay line adds 0.5 ms to a round trip of 20 when it is idle, which is 1 s of an answer. We left it, since it errs against us.
Tape and frames share a real uplink, where a frame can queue behind a megabyte. Pacing the tape [came later](ordinary-homes.md).

## Memory

Four volunteers of 48 seats, offered more than they could take for seven minutes: 560 to 570 MB after one minute, 605 to 637 MB from the fourth
on, and 86 MB a minute after the last answer. The imports, the model and three rosters of 2,500 machines take 67 MB.

## How many volunteers and seats a local network gets

With no delay a host never waits, so there are three volunteers to four cores. At 20 ms it waits most of the time, and an answer
of 380 tokens has only about 1 ms an exchange to spare, so batches must be small: there are 11 to four cores. Each host costs about
4% of a core however small its batch, so this buys time with processor. The machine holds 38 usual answers for each core, less a reserve.

`blindpair trial` at its defaults. The uneven loads are from `blindpair workload`, and every answer was right:

| Cores | Round trip | Volunteers x seats | Offered | Finished | Refused | Failed | Finish p99 | Core-s |
|---|---|---|---|---|---|---|---|---|
| 32, other work taking 4 | none | 24 x 48 | 15 a second for 50 s | 750 | 0 | 0 | 17 s | 1.39 |
| 32, other work taking 3 | 20 ms | 88 x 26 | 15 a second for 70 s | 1,050 | 0 | 0 | **63 s** | **1.71** |
| 32, other work taking 9 | 20 ms | 88 x 27 | the same | 1,044 | 6 | 0 | 73 s | 1.71 |
| 2 | none | 8 x 13 | 50 at once, of 300 tokens | 50 | 0 | 0 | 30 s | 1.07 |
| 2 | none | 8 x 14 | 3 a second for 40 s | 77 | 43 | 0 | 39 s | 1.33 |
| 2 | 20 ms | 8 x 14 | the same | 55 | 65 | 0 | 68 s | 1.67 |
| 2, beside two busy loops | none | 8 x 14 | 2 a second for 60 s | 64 | 56 | 0 | 66 s | 1.57 |
| the same | 20 ms | 8 x 14 | the same | 55 | 64 | **1** | 86 s | 1.87 |
| the same | 20 ms | 8 x 13 | the same | 29 | 85 | **6** | 87 s | 2.99 |
| the same | 20 ms | 8 x 9 | the same | 31 | 86 | **3** | 87 s | 2.71 |

Two cores now get 13 seats, or 9 with a delay. We guessed that fewer seats would cure the last rows, and they did not. Probably each exchange waits
for a busy loop to give up its core, whatever the batch. The rest of the machine was busier during the last two.

A real volunteer budgets 6 Mbit/s for a request's tape, down from 10, which lets 100 Mbit/s deal for 16. The target needs 13 of every machine.
