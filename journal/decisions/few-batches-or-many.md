# One large batch for each pair, or several small ones

**Status: holds.**

## The problem

An answer waits 39 s for its frames at a 20 ms round trip. On 14 virtual machines the median took
61 s. The hosts were only a quarter busy, yet all of that time lay on every request's path: a pair
computes for the whole batch, sends, and then idles while the frame is in flight.

## What we built

Three *lanes* to a pair, each an engine of its own with a third of the requests, so that one lane
computes while another's frames travel. Commit 2968ada, "Run each pair's requests in three lanes",
against its parent 375ec71, "Multiply matrices in the kernel".

One 32-core virtual machine that ran nothing else, 24 volunteers of 56 seats, 20 ms, and 480 asks in
40 s with bursts, new for each run. The two alternated, and every answer was right.

| | One lane | Three lanes |
|---|---|---|
| Finish, median, s | 65.1, 64.1, 65.1 | 59.1, 60.1, 60.1 |
| Finish, p99, s | 80.1, 78.1, 78.1 | 73.1, 73.1, 71.1 |
| Refused | 90, 27, 12 | 7, 5, 1 |
| Core-seconds an answer | 3.08, 2.73, 2.69 | 3.32, 3.25, 3.40 |
| The whole machine's core-seconds | 1,571, 1,588, 1,618 | 1,989, 1,944, 2,053 |

**A wrong guess.** In the engine's benchmark a batch costs 0.45 core-seconds however small it is, so
we expected two more lanes to cost 2% of a core. They cost about 18%. The likely reason, which we
have not measured, is that a process woken every few milliseconds runs its Python on cold caches.
Either way the benchmark, which never sleeps, understates what an exchange costs on a network.

## What we chose

One lane: 94c8276, "Go back to one lane for each pair". Lanes take 6 s off the slowest answers, but
do not reach 60 s, and they cost a fifth more processor time for each answer. They cost most where
they gain nothing, on a quiet day or a short link, and a client could crowd one lane to triple a
host's caches. Lanes that open only above some batch size would keep the gain; the two hosts would
have to agree on each request's lane in their frames. The cost of an exchange should come down first.
