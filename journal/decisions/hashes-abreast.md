# Hashes abreast

**Status: overturned.** See [the second engine](the-second-engine.md).

## The problem

[Eleven exchanges](eleven-exchanges.md) took an answer from 1.46 core-seconds to 1.66 on a 32-thread AMD EPYC (Zen 3), in one run each.
The goal is 1.5. We wanted that time back without changing a byte of tape, frame or share. We tuned blind, by a model of that processor: on our
Xeon a whole answer costs what it did. [Measured afterwards](#on-the-epyc), a host's engine takes 11 to 14% less on the EPYC.

What the new schedule added is nearly all hashes, and the shares fix every one of them. A token's trees hash 149,000 vectors of two blocks.
So only the work around the hashes could shrink, and the waiting between their rounds.

## How we measured

The Xeon's virtual machine has no counters, and Valgrind has no VAES. So we single-stepped the 256-bit path, which counts its instructions
exactly, and gave that trace to `llvm-mca` 14 as a Zen 3. The model knows no cache, no missed branch and no second thread.
For the trees we traced a sample, about a fourteenth of a token's hashes, which weighs the set-up too heavily.

| One token at a host | Instructions, thousands: before | after | Modelled cycles, thousands: before | after |
|---|---|---|---|---|
| The trees' sample | 340 | 308 | 108 | 92 |
| Sums of products | 289 | 151 | 58 | 33 |
| Other arithmetic | 231 | 148 | 40 | 37 |

Then times on the Xeon: three runs each, alternately, on a machine that others were using. The parts are each a best of 40 on warm caches.
*Before* is 6674215, and *after* is f2fb7f3, "Read weights and nodes where they lie, and find an array's address sooner".

| 256-bit VAES, unless it says otherwise | Before | After |
|---|---|---|
| A host's trees, us a token | 454, 423, 419 | 434, 447, 427 |
| The same at 512 bits | 335, 335, 338 | 355, 356, 356 |
| The same at 128 bits | 779, 1,001, 784 | 833, 1,021, 1,051 |
| Sums of products | 32, 28, 26 | 18, 18, 18 |
| Other arithmetic | 16, 16, 15 | 10, 12, 10 |
| Fetching keys and values | 7.3, 6.9, 6.9 | 3.5, 3.5, 3.5 |
| Growing 12 bins of sprouts | 26, 26, 26 | 27, 27, 27 |
| A host's whole answer, core-s: batch 12, 4 MB swept before each frame | 0.285, 0.328, 0.279 | 0.300, 0.291, 0.284 |

So the trees are a little *slower* on the Xeon. We took that for the processor on which the network is measured. If the model holds,
an answer there costs 0.07 to 0.1 core-seconds less, which is half of what was lost.

## On the EPYC

32 copies at once of `blindpair bench engine --batch 8`, so that every thread was busy, with and without `--cold`. Each figure is the median
copy's core-seconds an answer. The two commits alternated, three runs each. The later one has all of the changes below, so the gain is not the C's alone.

| | a6a6476 | df49cd1 | Medians, new over old |
|---|---|---|---|
| A host | 0.537, 0.550, 0.536 | 0.461, 0.462, 0.450 | 0.86 |
| A dealer | 0.146, 0.151, 0.148 | 0.140, 0.140, 0.136 | 0.94 |
| A host, cold | 0.786, 0.738, 0.734 | 0.656, 0.657, 0.662 | 0.89 |
| A dealer, cold | 0.235, 0.191, 0.189 | 0.183, 0.186, 0.193 | 0.97, within the noise |
| Seconds that the cores waited for the physical machine | 486, 239, 77 | 287, 196, 126 | |

For a crew of four that is up to 0.17 core-seconds, since each figure is of the dearer side. [A whole network's cost](../runs/the-first-engine-measured.md#against-the-first-working-version) was measured later.

## What changed

- **Eight vectors take each AES round together** (ca09184, "Take AES rounds eight vectors abreast, and multiply whole words in two
  instructions"). Zen 3 starts two rounds a cycle, each takes four, and its scheduler holds three hashes' worth of instructions. The Xeon's
  holds enough, which is why [this gained nothing there](cost-of-an-exchange.md), twice. The runs of a group became one array to give it work.
- **The last round key rides on the correction**, which a blend chooses. A split is 18 vector operations, and was 21.
- **A product of whole words is two multiplications and two additions.** The crossed halves count only modulo 2^32, so one 32-bit
  multiplication makes both, and they are carried in once, at the end.
- **Plain arithmetic knows its commonest strides**, so that the compiler uses vectors.
- **Attention's values are fetched in the exchange that uses them** (53ef4d2). A request kept 76 KB between exchanges, and keeps 27.
  Sixteen of them used to be more than twice a 512 KB cache.
- **A chunk's masks are drawn at once** (df49cd1). Sampled against the scripts' own time, `seeds.py` went from 9.5, 8.8 and 8.9% to 6.0,
  5.8 and 6.2%. That is about 1.5% of the engine.

Under Valgrind with every secret undefined, the 128-bit path's trees and sprouts have no branch or address that depends on one. The 256-bit
path ran the same instructions in the same order for three sets of secrets.

## Tried, for nothing

These never reached main. Each is one run, at a time when the best form had 91 thousand modelled cycles and took 425 us.

| Option | Modelled cycles | Xeon, us |
|---|---|---|
| One flight of just the vectors that are left over, in place of 4, 2 and 1 | 96, or 92 with a cheaper test | 433, 426 |
| The first of those with 4, 6 or 10 abreast | 104, 99, 103 | 444, 438, 444 |
| The first of those with a mask in place of the blend | 103 | 433 |
| The first of those with a shift and a signed product for a payload's high half | 101 | 433 |
| 1, 2 or 8 abreast at 512 bits, in place of 4 | | 421, 351, 367, against 356 |

**A trap.** If the empty `asm` that keeps the rounds in turn names an array's element, GCC may keep the whole flight in memory.
Sprouts took 37 us in place of 26, and only the machine code showed why. `in_turn` takes a value.

**A wrong guess.** We expected the new schedule's products and corrections to be worth tuning first. All of a token's sums and arithmetic
were 41 us, and its trees 420.

**What is left needs other shares:** the stub for the reciprocal's lowest bit, or the new product in the first layer only.
[Both are priced](eleven-exchanges.md).
