# The second engine on a network

**Status: superseded.** It is of code from before 0.7.0.

The aims were 1.2 core-seconds and 27 MB an answer for all nodes, at 20 ms and capacity, and 24 answers a second on 32 cores.
**The bytes are met, but for one overloaded run. The other two are missed by far, and the first engine does better on both.**

## Old against new

Whole trials on one virtual Zen 3 machine of 32 cores, with 88 volunteers of 26 seats, 20 ms, and 600 + 300 tokens. The versions alternated, and each pair of runs had new prompts.
Every answer was checked against its own version's reference. None was wrong or failed. Other tenants shared the physical machine; *stolen* is the time that our cores waited for it.

    blindpair workload --rate 18 --seconds 45 --seed 701 --lengths 600 300 --burst-share 0 > asks.jsonl
    python tools/account.py asks.jsonl trial --round-trip-ms 20

| 18 a second for 45 s, seeds 701 to 703 | 07cc82e | 47f8761 |
|---|---|---|
| Core-seconds an answer | 1.95, 2.20, 2.11 | **3.47, 3.13, 3.34** |
| MB an answer | 71.9, 73.7, 72.6 | 26.1, 25.6, 25.9 |
| Finished, of 810; the rest were refused | 810, 802, 772 | 580, 677, 630 |
| Answers a second, from first ask to last answer | 9.1, 7.5, 7.9 | 6.0, 7.1, 6.4 |
| Finish, p99 | 50, 74, 68 s | 72, 69, 70 s |
| First token, p99 | 4.3, 7.6, 5.5 s | 7.2, 6.3, 6.6 s |
| Core-seconds stolen | 5, 541, 371 | 119, 21, 52 |

| 11 a second for 50 s, seeds 801 to 803 | 07cc82e | 78000f4 |
|---|---|---|
| Core-seconds an answer | 2.36, 2.60, 2.65 | **3.46, 4.78, 4.04** |
| MB an answer | 71.6, 73.0, 74.1 | 25.5, **27.8**, 26.6 |
| Finished, of 550; the rest were refused | 550, 550, 550 | 535, 230, 328 |
| Answers a second, from first ask to last answer | 5.9, 5.2, 4.9 | 5.4, 2.7, 3.3 |
| Finish, p99 | 49, 55, 65 s | 60, 69, 69 s |
| First token, p99 | 4.3, 4.2, 4.2 s | 5.3, 5.4, 5.3 s |
| Core-seconds stolen | 187, 693, 922 | 361, 907, 909 |

The second machine was far busier. On it the new gateway refused up to 58%, and the cost of a refused asker falls on the answers that finished.
These runs are shorter than two answers, so their rates understate a steady one. By its cost, such a machine carries about 8 a second, with the lab beside it.

The volunteers take 2.9 to 3.1 core-seconds in the first table, against 1.7 to 2.0 before. All other nodes take 0.26 to 0.33, against 0.20 to 0.25.

## Where a volunteer's time goes

One trial of 88 volunteers on an overloaded Zen 5, sampled by processor time:

| | Share |
|---|---|
| The scripts, in C | 20% |
| The PCG, in C | 20% |
| The check, its signatures and the round hashes | about 10% |
| TLS, with its handshakes and system calls | 8% |
| The rest: Python and NumPy, in no function above 3% | about 42% |

`perf` gave the C only 24% in a like trial, and 36% among eight volunteers. Every line costs more on a full machine, since a host wakes up to a hundred times a second with cold caches.
Four volunteers with 36 seats and no delay took 1.52 core-seconds an answer for all nodes, in one run on that Zen 5.

## What changed

None of it changes a share. cc55476, "Record the engine's scripts before a volunteer joins, keep its history in rings, and deal the PCG by whole rounds", and ca54e49, "Check the kernel's arrays in one place, and draw a chunk's pads together".

- **A volunteer runs a blank job before it joins.** That records all twelve scripts of `tiny`, in 0.8 s, where its first requests used to wait for them. A deeper context of `small` still records more on first use.
- **History is kept in rings**, each as long as its layer can see back. A host and a dealer of one request fell from 20 MB to 15.
- **A dealer makes a round's levels and samples in one call**, and the Python around each call of the kernel is shorter. Two committees on one core took 1.21 core-seconds against 1.27, in one run that also had the first two rows below.

## Tried, and left out

Each was timed beside the unchanged code on one core of the shared Zen 5, or by counting cycles, with 256-bit VAES.

| Option | Result |
|---|---|
| A lookup multiplies each correction once, and not at every leaf | About a tenth of the two widest lookups, and nothing that we could see in all of them |
| The first layer's table laid out in strips | Under 1% of a script |
| Huge pages for the heap, by `GLIBC_TUNABLES` | 6 and 8% of the engine. It must be set before the process starts |
| The same by `madvise` | 2 to 4%, with 85 MB more resident |
| An allocator that keeps what is freed | 1 to 2% |
| DPFs that start from 16 outputs of the PCG, and not 32 | 6 to 7% in three runs, but 24.1 MB for 22.4. The limit is 23.5 |

Checking every fourth token was not built. It could save at most three quarters of the check's tenth, and needs a new security argument.
None of these, nor all together, would reach 1.2. That needs fewer outputs of the PCG for each token, or a host whose exchange runs without Python.

**Wrong guesses.** We thought that the history of tokens, at 6 MB the largest thing in a seat, could be a ring of 64. But `tiny`'s first layer has a stride of 32, and sees 993 positions.
We also expected a few hot spots, as in the first engine. There are two, both in tuned C, and the rest is flat.

## Memory

Four volunteers of 36 seats, offered 3 a second for 150 s, held about 735 MB when first full. The largest peaked at 944. A volunteer also has 24 spare seats, and keeps 3 MB of transcript for each request that has lately ended.
So 15 MB a seat was too little, and `capacity.py` now reckons 20. We raised the default that an owner lends from 1,000 MB to 1,300, which keeps 36 seats; 1,000 MB now give 22. A volunteer with every spare seat taken has not been weighed.
