# The form of a lookup

**Status: overturned.** See [the second engine](the-second-engine.md).

## The problem

Lookups are nine tenths of the tape and most of a host's time. Each must be exact, authenticated,
and free of any exchange of its own.

## The form

One Half-Tree point function over the mask's low bits, with the payload `(1, alpha)`. The top
levels are expanded whole and weighed with the table. Where the table steps, the low levels are
walked along the opened value to get the borrow. Low levels come in groups with one payload each,
so a wider group is less tape and more hashing.

## Layouts tried

`tiny`, batch 32, one Xeon core with 512-bit VAES, ten runs sharing a machine. Commit 2c9641d, "Add
the two-party engine, with four ways to sample, and its benchmark", with its 14-exchange sampler.

| Top bits, at least | Group bits | Tape, MB | Host, core-s |
|---|---|---|---|
| 6 | 1 | 44.1 | 0.25 |
| 6 | 2 | 38.9 | 0.25 |
| 6 | 3 | 36.9 | 0.26 |
| 6 | 4 | 35.8 | 0.30 |
| 6 | 5 | 35.6 | 0.29 |
| 6 | 6 | 35.1 | 0.34 |
| **7** | **4** | **35.8** | **0.27** |
| 8 | 4 | 35.8 | 0.29 |
| 9 | 4 | 34.5 | 0.35 |
| 10 | 4 | 34.2 | 0.40 |

Past groups of 4, a megabyte costs a quarter more processor time. What remains is the levels
themselves, about 26 MB, and no layout touches those.

**A wrong guess.** We expected groups of 1 to be the fastest by far. They are no faster than groups
of 2: the hashes saved are paid back in reading and hashing 5 MB more tape.

## Hashing only the nearer side

The borrow is the sum of the payloads above the opened digit. It is also the ancestor's payload less
those at or below it, so the kernel takes whichever side is shorter. The choice depends only on the
opened value, which is public, and the tape does not change. We did this because a processor with
only AES-NI missed the budget of 0.6 core-seconds.

| Path | One 24-bit lookup before, us | after | Host, core-s an answer, before | after |
|---|---|---|---|---|
| 512-bit VAES | 3.2 | 2.3 | 0.31 | 0.29 |
| 256-bit VAES | 5.1 | 3.6 | 0.49 | 0.36 |
| AES-NI | 9.1 | 6.4 | 0.78 | 0.53 |
| portable C (its rounds were also inlined) | 432 | 121 | | |
| plain Python | 9,200 | 8,700 | | |

These are single runs on a shared machine. The last two rows are why there is a kernel at all, and
why a machine without AES instructions is right but too slow to host. The portable path also reads
tables at secret addresses, so it should not share a machine with a stranger.

## Set aside, on paper

The last of these was [built later](far-fewer-bytes.md), and the first three levels have left the tape.

| Option | Why not |
|---|---|
| Boolean trees that stop 7 levels early | Their outputs are unauthenticated bits, and turning those into ring shares takes an exchange and more tape than it saved |
| Value and MAC packed into one payload word | The levels dominate, not the payloads; and 2^-40 needs 88 bits at our widths |
| Two payloads in place of the last level | The same bytes |
| Sending host A none of the words that only B applies | 3% of the traffic, for two different tapes and no simple comparison of hashes |
