# A PCG that starts its own trees

**Status: holds in part.** See [twin PCGs, nine tokens at a time](twin-pcgs.md), and [the PCG in one pass, and a path for AVX2](the-pcg-in-one-pass.md).

## The problem

The second engine takes about 27,600 shared bits for each token, where the first took about 3,000. At the old price of eight levels a block, they would have cost 1.4 bytes each.
So each round now makes the first five levels of the next round's trees, and a bit costs 0.79: f658118, "Expand the PCG in rounds that start their own trees, for 0.79 bytes an output".
A quarter of all outputs go on renewal. [The construction](../../docs/protocol/engine.md#preprocessing).

## The loops

An output adds ten nodes of a base of 532 KB, which is cold, since a host's requests take turns. We gave each tap a segment of its own. That makes taps distinct, and lets a pass work in a tenth of the base.
These are medians for 108 blocks, in µs, with 256-bit VAES on an otherwise idle AMD Zen 3 machine.

| Segments in a pass | Plain | Fetching the next pass's meanwhile | And two outputs at a time |
|---|---|---|---|
| 10 | 389 | | |
| 5 | 357 | 341 | 329 |
| 2 | 321 | 289 | 279 |
| **1** | 332 | 266 | **246** |

Tiles of 27 or 54 blocks were slower than one of 108. The dealer's bits took 158 µs, and 137 with taps read in pairs. Looking them up with byte shuffles took 138, so we left that out.
With AVX-512 a segment's bits fit in registers, and they take 26 µs on Zen 5.

**A wrong guess.** We first tuned on that Zen 5, whose second cache holds the whole base. There one pass over all ten segments was the fastest, and prefetching did nothing.

## Options that we did not take

| Option | Would save | Why not |
|---|---|---|
| Rounds of 1,536 blocks | 5% of the work | 156 bits for 163. At 2,048 blocks it is 143, and at 4,096 it is 101 |
| One matrix for all attempts | the hashing of taps | one search of the matrix would then serve against every question |
| Four outputs that tap four adjacent nodes | most of the loads | a structured matrix, for which we have no estimate |
| A smaller LPN to make the first base | about 0.36 MB an answer, by count | a second, weaker set of parameters |

## LPN

We looked for attacks newer than [the last review's](../runs/a-second-attack-on-the-cryptography.md), and added Kim et al.'s of 2026 and regular decoding to the tested estimates. The cheapest is still the decoding of a sparse subset.
We feared that segments would help it. They do not: it costs 162.6 to 162.8 bits on three real matrices, and 162.8 on a uniform one.
