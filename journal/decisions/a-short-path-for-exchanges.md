# A short path from the socket to the kernel

**Status: holds in part.** See [half the work for an answer](half-the-work.md).

## The problem

With [one check for a lot](one-check-for-a-lot.md), most exchanges carry only words. Yet a lone answer still cost a host 1.6 core-seconds, of which the engine's C took 0.23.
Sending and receiving the same frames from a loop in C, with no computing, costs 0.16.

A host sleeps for 10 ms before each exchange, and wakes with cold caches. A profile showed what that means: **the first call of any Python function costs 5 to 15 µs**, however little it does.
An exchange went through about forty. The interpreter had 48% of the samples at batch 1, and 26% at batch 16.

## What was built

The runs are those of that entry: real volunteers at 20 ms, nine exchanges a token, the same C throughout, and all versions at the same time. Each row includes those above it.

| A host's core-milliseconds an answer | Batch 1 | 4 | 16 | Saved by this alone |
|---|---|---|---|---|
| Lots | 1,454, 1,694, 1,694 | 643, 717, 700 | 386, 420, 421 | |
| Bare frames, handed over from the socket's reader | 1,278, 1,410, 1,340 | 587, 634, 619 | 377, 406, 394 | 17%, 11%, 4% |
| **`Host.answer`** | 1,082, 1,176, 1,080 | 548, 594, 577 | 370, 403, 395 | 17%, 7%, 1% |
| Offers wait for a pass's last frame | 1,021, 1,270, 1,099 | 545, 625, 559 | 369, 405, 406 | nothing; taken out |
| A token's round hashes without NumPy | 1,069, 1,210, 1,143 | 561, 616, 568 | 363, 405, 396 | nothing; taken out |

The first change removes the messages, the future and the timer, and keeps every layer. We expected it to be enough, since each layer returns early. It was half of the gain.

So the second skips the layers. The reader offers a frame to `Host.answer`, which checks its length, copies it, calls the kernel and returns the next frame, or else does nothing.
It uses the same two methods of a cohort as the long path, and they copy by slices of bytes and not by NumPy. A small frame is written at once, without the link's queue.
The throttle and the metrics are settled at each token's last exchange, which always goes the long way. Only a frame of one TLS record may take the short path, so that little is ever unaccounted.

It is all on the one thread that serves sockets, and a link under [the slot scheduler](a-dealers-clock.md) never takes it. The simulator's links call the same `answer`.

Nothing else lost by it. These are a host's core-seconds for a lone answer, before lots and after both entries' changes. Every answer was exact.

| Job | Before | After |
|---|---|---|
| 16 tokens, at 20 ms | 0.17, 0.16, 0.17 | 0.12, 0.09, 0.12 |
| 1,000 tokens, at 10 ms | 5.7, 5.8, 6.7 | 3.4, 3.5, 3.9 |
| `dictionary`, 200 tokens at 20 ms, one run | 3.4 | 2.9 |
| `dictionary`, by `bench engine` | 2.1, 2.1, 2.4 | 2.2, 1.9, 2.5 |
| `small`, by `bench engine` | 20.6, 21.1, 21.5 | 18.1, 18.0, 15.7 |

## The exchanges in C: measured, and left out

A spike ran a lot's bare exchanges in one call of C, with OpenSSL's reads and writes. Its requests begin together, and it has no dealer's link, gateway or pings. One run of each:

| A host's core-milliseconds an answer | Batch 1 | 4 | 16 |
|---|---|---|---|
| The spike, from a reader in Python | 774 | 404 | 296 |
| The spike, with the loop in C | 571 | 341 | 277 |
| The difference, as a share of a real host | 18% | 11% | 5% |

A real host would gain less. Its requests are at different rows, so checks ride on more exchanges: at batch 4 only 63% took the short path, where the spike's loop has 95%. From batch 9 on, most passes have a check.
So the loop helps lone answers, whose hosts have time to spare, and hardly the full pairs that set a network's capacity.

Its price is high. A loop that blocks needs a thread that owns the partner's link, with its pings and drops. The simulator has no sockets, so it would test other code than runs.
And Python does not give out OpenSSL's handle: the spike reads it from a private structure.

## What is left

The floor by this processor's peaks is about 280, 155 and 125 ms a host, so **we are at three to four times the floor**. These are `perf`'s samples of a real host at batch 4, with the PCG in one pass:

| | Share | Why it stays |
|---|---|---|
| Python and NumPy | 36% | It is spread thinly. With the C that they call, checks take 6% of the host, round hashes 5%, the tick and its messages to the gateway 5%, and laying out each pass 3% |
| The engine's C | 30% | A token's script takes 147 µs on warm caches, and over 300 in a real host, since it reads nearly a megabyte. We timed each of its 1,324 instructions there. The dearest is under 2% of the host |
| The operating system, TLS and the event loop | 22% | One wake-up, one read and one write for each exchange, and 14 MB. On loopback a write also pays for its own delivery |
| Copies and allocation | 6% | |
| BLAKE3 and signatures | 4% | |

Runs differ by 5%, and we found no further change that would gain that much at batch 4 or 16. Fuller pairs do.

## All the engine's changes together

The same runs, on a busier machine, from before lots to the new `tiny` with seven exchanges, the PCG in one pass, and dealing on other threads. These are medians of three.

| Before, and after | Batch 1 | 4 | 16 |
|---|---|---|---|
| A host's core-milliseconds | 1,975 and 1,111 | 806 and 563 | 474 and 373 |
| A dealer's | 300 and 299 | 221 and 219 | 176 and 170 |
| Seconds from the envelopes to the last token | 30.4 and 23.3 | 31.4 and 23.9 | 33.5 and 26.5 |

So those three later changes bring the shorter time, but no processor time that these runs can show. We did not find out why.
