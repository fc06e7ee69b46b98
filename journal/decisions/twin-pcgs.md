# Twin PCGs, nine tokens at a time

**Status: holds in part.** See [half the work for an answer](half-the-work.md).

## The problem

The committee's limit is 0.8 core-seconds an answer, and [the second engine](the-second-engine.md) took 1.2 to 1.3. **It now takes 0.98 to 1.03, so the limit is still missed.** Bytes and exchanges are unchanged.

| `bench engine --batch 16`, alternately, on an idle AMD EPYC with 256-bit VAES | 68bf59e | 63b337a |
|---|---|---|
| A host's core-seconds | 0.427, 0.372, 0.389 | 0.341, 0.337, 0.357 |
| A dealer's | 0.205, 0.197, 0.211 | 0.150, 0.152, 0.157 |
| The committee's | 1.26, 1.14, 1.20 | 0.98, 0.98, 1.03 |
| MB; exchanges a token | 22.37; 9.033 | 22.33; 9.033 |

Before the last two changes below, 02a3e42 took 1.03, 1.02 and 1.05, against 1.23, 1.12 and 1.19.

Four volunteers at 20 ms and 0.9 answers a second spent 2.07 core-seconds an answer before, and 1.82 just before 02a3e42. That is one run of each, side by side on a busy machine.
All other figures here are from that machine, a Zen 4 shared with other work, on which equal runs differ by up to a tenth.

## Where the time was

The PCG had 31%, the scripts 25%, and Python with NumPy and the allocator about 40%. No function of Python had 2%.

With the kernel's calls stubbed out, the same Python took 25% and not 40%. The difference is cache misses: each call of the PCG swept a megabyte through the second cache,
and the interpreter then fetched itself again. The PCG's own loop waits for that cache too, at about two cycles a tap.

## What changed

**Lots** (7e25096, "Expand the PCG for a lot of nine tokens at once"). A host and a dealer now make a chunk's worth of the PCG's outputs in one go. It saved about 5%, and lots of three or four saved less.
A request's host and dealer hold 19.3 MB, where they held 15.7. So a seat is reckoned at 23 MB, and the default memory is 1,500 MB, which keeps 36 seats.

**Twins** (209217c, "Run two PCGs on one matrix, so that one load from memory serves both"). Two generators have their own secrets and noise, and the same public matrix. Their nodes lie side by side,
so a tap is one load of 32 bytes, and half as many taps are drawn. This is LPN with two secrets. A hybrid argument reduces it to the old instance with a loss of one bit, and an answer has half as many rounds.
It is not the structured matrix that [we refused before](a-pcg-that-starts-its-own-trees.md), in which adjacent outputs tapped one secret.

| µs for 256 outputs, from cold | 108 at a call | 1,024 at a call |
|---|---|---|
| One generator | 3.3 | 2.8 |
| **Two** | 3.0 | **2.1** |
| Four | 4.2 | 1.8 to 2.1 |

Four would double the state again, for little more. Two at first cost 0.7 MB, for a second base and its trees sent whole, and broke the benchmark's budget for preprocessing.
So round 0 runs one generator, and only makes the next round's base and trees. That costs each member about 2 ms.

**The scripts** (02a3e42, "Fetch a request's history ahead of its use, and keep less between exchanges", and 39bfe38, "Lay the first layer's table out in strips"). A host's script for a token
fell from about 420 µs to between 330 and 400, as the machine's load varied. History is fetched ahead, less is kept between exchanges,
and the first layer's table lies in strips, which took its two products from 45 µs to 28 at 256 bits.

**The allocator** (63b337a, "Keep the engine's freed arrays, rather than fault them in again"). Lots are large enough that glibc gave each back to the system. Keeping them cut page faults
from 24,000 an answer to 10,000, and time by 4%. At a batch of 8 we had seen no gain, and had nearly left it out.

## Tried, and left out

| Option | Result |
|---|---|
| Two or five segments in a pass of one generator; fetching outputs ahead; drawing taps a block ahead | Within 3% of the loop that we had, or slower |
| Huge pages for the heap | Nothing in four runs, or a little worse |
| BMI2 for packing bits | Nothing |
| Trees that start at level 4 | Not built. By count a tenth of the PCG, for 0.8 MB |
| One MAC check for a whole pass | Not built. It is 3% by the profile, and eight attack tests reach into the present one |
| A host that expands only the table entry that it reads, one in eight | Refused: the address would depend on an opened word |

**Wrong guesses.** We first measured the twins a token at a time, where their larger base makes them no faster, and dropped them. They pay only together with lots.
We also expected the cost of an exchange to have a few hot spots. In a running volunteer no line of the shell but the system calls has more than 0.6%, so we left it. Among four requests a pair, a quarter to a third of a volunteer's time is outside the engine.
Only fewer layers between the socket and the kernel would cut that, and we did not measure again what one machine carries.

## An independent review

It read both changes, and traced one attempt of 128 and 200 tokens, which had 16 rounds and 31 instances. It found no break.

- No two of the secrets were correlated, and two instances marked the same leaf in 3.98 blocks of 1,024, where 4 are due. The sum of the twins' samples had no bias.
- The 5.6 million labels that the steps were given, the trees' starts, their levels and the differences of adjacent labels had no repeat, even up to the offset. `test_no_output_serves_two_steps_or_two_uses` now keeps the labels so.
- Round 0's second twin has the first one's roots, so its levels would show the offset. None of them is sent.

It found one older fault. The dealer passed LPN's first secret to `np.unpackbits`, which uses each byte as an address in a table. The taint test sees only the C, and so had missed it. Shifts now do that work.
