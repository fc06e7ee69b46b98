# Dealing on other threads

**Status: holds.**

## The problem

One thread hosted, dealt and served every link. An exchange could wait 3 ms behind a chunk, and a rule (`DealingShare`) had to ration the two. The slot scheduler stopped that thread for up to 2 ms in every 24. And to lend a second core, an owner had to run a second copy.

## What was built

The core hands out an `Order` for a chunk, any thread computes it, and the core delivers it unless its request has ended meanwhile. Sockets and the core's state stay on the event loop's thread, so nothing needs a lock. The simulator already ran a thread's job as a timed event, so a seed still replays exactly. A chunk now takes 50 ms there, where it took none.

Two threads can use more than a core, so the throttle now meters every volunteer, and not only those that lend less than one.

A process for dealing was set aside unbuilt. It would hold the interpreter and the scripts a second time, about 90 MB, which a volunteer that lends 200 has not got.

## Measured

Four volunteers, each a process that hosts one batch and deals for another, over TLS, with `tiny` at nine exchanges a token. Every answer was checked. There were three runs, on a machine of 32 cores that ran only these variants, side by side. Core-seconds are those of all four members.

| At 20 ms | Seconds an answer | Core-seconds an answer |
|---|---|---|
| Batch 8, dealing on the host's thread | 32.5, 32.6, 33.7 | 1.59, 1.59, 1.90 |
| **Batch 8, on another thread** | 32.1, 32.2, 33.1 | 1.65, 1.66, 1.93 |
| Batch 8, and slots that never block | 31.9, 32.0, 32.9 | 1.66, 1.68, 1.95 |
| Batch 16 on two cores, on the host's thread | 37.7, 38.7, 41.9 | 1.31, 1.41, 1.68 |
| **Batch 16 on two cores, on another** | 37.5, 38.1, 41.4 | 1.34, 1.42, 1.76 |
| Alone, on the host's thread | 29.3, 29.3, 29.5 | 2.99, 3.05, 3.19 |
| **Alone, on another** | 29.2, 29.2, 29.3 | 3.01, 3.05, 3.17 |

So the thread saves 0.4 s of a busy answer, **and costs 1 to 5% more of the processor.** It is what lets a second core be used:

| Batch 24, no delay | Seconds for the batch | Cores used by each | Core-seconds an answer |
|---|---|---|---|
| One thread | 14.7, 14.9, 15.7 | 0.86 | 1.08 to 1.14 |
| One core lent | 16.0, 16.4, 20.2 | 0.99 | 1.33 to 1.67 |
| **Cores to spare, for dealing** | 11.9, 13.0 | 1.18 | 1.20, 1.30 |
| Two cores, and the host's kernel calls shared out | 12.0, 12.8, 13.4 | 1.38 | 1.43 to 1.57 |
| Four cores, likewise | 11.8, 12.8, 13.1 | 1.43 | 1.45 to 1.59 |

The first row ran beside a lighter load than the others, which flatters it. Still, a volunteer that is held at its limit seems to lose a tenth. One that lent half a core used 0.48 to 0.50.

## What failed

**Sharing the host's batch among cores.** At dc80c443 each expansion was cut by blocks, and each stage by requests, among the cores that were lent. It saved no time. On another machine it took 11.6 s against 10.2, with 42% more of the processor. We guess that a lot's four megabytes, written in one core's cache and read from another's, cost more than the arithmetic. Keeping each request on one core for its whole life was not tried.

**More than two dealing threads.** A bare dealer served 8 answers a second with one thread, 11 with two, 10 with four and 8 with eight. We had guessed that four would pay, since three quarters of its time is in C. So a volunteer uses at most two cores, and offers a quarter more seats for the second.

**Slots that never block.** Serving on a plain timer gains 0.2 s of a busy answer, nothing for a lone one, and no processor time. That bounds what any such design can gain. But a timer waits for the exchange that is running, and so shows a dealer when it ends ([a dealer's clock](a-dealers-clock.md)). A thread for the slots would wait for the interpreter's lock, or on one core for the host, and show the same. **So the host's thread still stops before each instant.** Dealing no longer does.

A slot can now be late by as long as a dealing thread holds the interpreter. That work depends on no prompt.
With the threads, the attack saw a planted leak at 13.7 deviations without slots, and at 0.2 with them, over 40 answers each. At first its control failed, at 1.8, because the leak had not been planted in the exchanges' short path.

## Where a volunteer's time goes now

At batch 12 and 20 ms: the kernel 36%, the interpreter 30%, the operating system 13%, the C library 8%, BLAKE3 4% and TLS 4%. Everything under the slot scheduler, with its share of TLS, is 4%. All copying of memory is 3%; we removed two copies of each chunk, which is too little to measure. Outside the kernel and the sockets, no line of Python has much over 1%.

`bench federation --real` gives the account by role. Before exchanges had their short path, with 16 volunteers and 3 answers a second on 7 cores, an answer took 1.21 core-seconds of the volunteers, 0.36 of the ledger, and 0.16 of all other roles. The lab's own wire took 0.12 more and its clients 0.11, which are reported apart; neither was changed. The machine's other cores were busy, and a later run was a quarter dearer in every role.
