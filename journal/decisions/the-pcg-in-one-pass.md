# The PCG in one pass, and a path for AVX2

**Status: holds.**

## The problem

The PCG's expansion was the largest single cost of a host and of a dealer. It took a tile of 64 blocks through the base in five passes, two segments at a time, so that those stayed in the second cache. Each pass read and wrote all the tile's outputs, and no AES ran while its loads waited.

A processor with AES-NI but no VAES, as most home computers have, used SSE4.1 for everything.

## Measured

All figures are from an AMD EPYC with a megabyte of second cache for each core, on a crowded machine, with the builds run in turn. Compare within a row only. Every variant gives the same bits.

Nanoseconds an output, for cold lots of 484 blocks, as the median of 60:

| Path | Before | Tiles, with AES between the loads | **One pass, with AES between the loads** |
|---|---|---|---|
| 512-bit VAES | 5.6 | 5.5 | **4.1** |
| 256-bit VAES | 5.3 | 5.7 | **4.8** |
| AES-NI with AVX2 | 10.9, on SSE4.1 | 6.7 | **5.4** |
| AES-NI with SSE4.1 | 10.9 | 9.9 | **7.7** |
| Portable | 74 | 73 | **72** |

In a second run the SSE4.1 path gained only a tenth. The floor, from the peak rates of AES and of loads on another processor, is 3 to 4.5 ns, depending on how far the two overlap.

Milliseconds for one answer of `tiny` at batch 4, in three runs:

| | Before | After |
|---|---|---|
| 512-bit VAES: a host's expansion | 64, 76, 79 | 48, 55, 60 |
| 512-bit VAES: a dealer's | 36, 43, 49 | 27, 31, 32 |
| No VAES: a host's expansion | 140, 146, 173 | 79, 83, 91 |
| No VAES: a host's scripts | 182, 198, 234 | 143, 152, 172 |
| No VAES: a whole host | 423, 450, 537 | 315, 357, 388 |
| No VAES: a whole dealer | 176, 184, 227 | 134, 153, 175 |

## What was tried

| Option | Result |
|---|---|
| Keep the tiles for small caches | **A wrong guess.** To imitate a small cache we made the base two and four times as large. One pass still won on every path, by 17 to 23%. So the tiles are gone; they are at 9c6e8220. A processor with a much slower third cache may differ, and we had none to try |
| Fetch the whole base in order first | 5 to 8% faster. Kept |
| Two passes of five segments | Up to a fifth slower than one |
| Stores that bypass the cache, or fetching the outputs' lines ahead | No gain |
| AVX2 by the compiler's target alone, with vectors of one block | 8.1 ns against 8.4, and no faster scripts |
| Vectors of two blocks, eight to a flight | Scripts a quarter faster, but the expansion took 10.1 ns. Sixteen registers cannot hold such a flight |
| **Vectors of two blocks, four to a flight** | Chosen. Eight blocks are under way, as on the narrow path |

## What is left

A token's script takes 147 µs on warm caches: trees 59, sums of products 26, gathers 10, and about a thousand small operations on words 40. In a whole volunteer the trees are 5% and the small operations 7%, whose time goes mostly on loads and stores. Halving either would save about 3%, so both were left.

The new path runs under Valgrind's taint test, like the other two without VAES. It was timed only on a processor that also has VAES.
