# A flat profile

**Status: holds in part.** See [half the work for an answer](half-the-work.md).

## The problem

After lots of eighteen, saturated cores still gave only 1.1 times 0.4.0's answers. We looked once more for local changes that leave soundness, constant time and the odds alone.
**We found about 2% of a volunteer's time.** The last comparison has what the release then did.

These are percentages of 14 cores, by `perf`, at 7 asks a second on 38 volunteers. The processor was an AMD EPYC of family 26, with 512-bit VAES.

| Who | All | Of which |
|---|---|---|
| Volunteers | 59 | The PCG 11, the scripts' C 12, Python 18.5, the operating system 4.9, the C library 4.7, BLAKE3 1.7 |
| The askers' devices | 7.8 | Their replays 1.8 |
| The lab's delayed links | 5.5 | The operating system 2.7 |
| The ledger | 4.4 | |
| All other servers | 4.4 | |
| Idle | 19 | |

We had suspected faults and wake-ups. With 20 volunteers, one of them traced, an ask cost them about 2,600 page faults, 1,900 context switches and 400 moves between cores. But the operating system has only a twelfth of their time, and `malloc` 3%.

## Kept

| Change | What it gains alone |
|---|---|
| A tree's leaves are rotated in registers: the low bits of the shift share one pass, where each had its own | A host's token took 287 µs and not 306 with 256-bit VAES, 220 and not 231 with 512, and 494 and not 526 with AES-NI. The builds took turns at random within one run |
| One instruction fewer in every other tap of a dealer's samples | Without AVX-512, 1,024 blocks took 1,148 to 1,187 µs and not 1,224 to 1,250, in six runs. That is 0.3% of a volunteer |

Both give the same bits, and pass the taint test under GCC and Clang. A first form of the rotation, with two bits to a pass, took real volunteers' scripts from 479 ms an answer to 450, of about 1,600 in all.

## Tried, and left out

These ran on a quiet EPYC of family 25, with half a megabyte of second cache for each core. Each variant had its own four real volunteers, hosting 8 answers a pair at 20 ms, and all ran at once.
The figures are means of six, from the three calmest of six runs. **The unchanged code drifted from 1,710 ms to 1,400 within four minutes,** so only simultaneous runs can be compared.

| Variant | Core-milliseconds an answer |
|---|---|
| Unchanged, twelve times | 1,446 |
| Huge pages for the C library's heap; for Python's arenas; for both, once at the start | 1,451; 1,447; 1,445 |
| One buffer for TLS to read into, and one of zeros for the pads | 1,449 |
| The slot scheduler re-arms a one-shot `epoll`, and keeps its reader | 1,439 |
| A lot begins only at every sixth pass of its neighbours', so that checks share frames | 1,420 |

Aligned checks gain under 2%, and make each answer wait for its turn. Huge pages had gained 8% and 3% in two runs on the newer processor, which misled us.

[The PCG in one pass](the-pcg-in-one-pass.md) had never met so small a cache, and takes nearly a quarter of a volunteer there. In these runs 64 volunteers all changed their build together, every half second, so that one's effect on the shared cache would count too.

| The expansion | Nanoseconds an output, as the mean of six runs |
|---|---|
| One pass, in two copies of one build | 10.9, 10.8 |
| Tiles, in two, three or four passes | 10.9, 10.9, 11.2 |
| A host's stores bypass the cache | 11.3 |

Tiles change nothing, so we take it to be bound by the path from the second cache to the first. On the newer processor, even a base that fits and outputs that are thrown away took only 30% off it.

Fetching a script's operands four or eight instructions ahead made a token up to 2% slower. Copies of the trees' code for each depth changed it by under 2%, either way.

## What would gain more

Fewer working pairs would halve each answer's wake-ups, [for about 6%](fuller-pairs.md). But below 250 pairs the colluders' share swings more from draw to draw, so that floor stays.
Anything larger needs fewer of the PCG's outputs for a token, or a volunteer's shell that is not in Python. Each is a redesign.
