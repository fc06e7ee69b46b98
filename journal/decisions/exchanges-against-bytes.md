# Exchanges against bytes

**Status: overturned.** See [the second engine](the-second-engine.md).

## The problem

At a 20 ms round trip, each exchange a token adds 3 s to a 300-token answer, and the slowest 1% must
finish in 60 s. Each megabyte of tape is sent twice, from 80 MB in all. The two layers take 11
exchanges whatever we do. Sampling is where one cost can be traded for the other: 95 comparisons of
23 bits are a quarter of the tape, and avoiding them takes steps, one after another.

## Four samplers

All four compute the same function, and all were exact. They are in commit 2c9641d, "Add the
two-party engine, with four ways to sample, and its benchmark". `tiny`, 600 + 300, batch 32:

| Sampler | Exchanges a token | Tape, MB | All bytes, MB | Waiting at 20 ms, s | Host, core-s |
|---|---|---|---|---|---|
| flat: 95 comparisons | 13.04 | 42.7 | 89.4 | 39 | 0.31 |
| stepwise: 8 groups, then 12 places | 16.04 | 32.8 | 69.7 | 48 | 0.29 |
| fused: two of its products ride on lookups | 14.04 | 35.8 | 75.6 | 42 | 0.30 |
| **eager: all three do** | **13.04** | **36.7** | **77.4** | **39** | 0.31 |

"All bytes" is two tapes and the frames. Waiting is computed from the exchanges.

Flat breaks the byte budget. Stepwise breaks the exchange budget, by the 12 exchanges of prefill and
the last check, and leaves 12 s of 60 for everything else. What got us out was a new gate: a tree can
carry more payloads, each another wire's mask, and then yields `table[x] * y` with no exchange.

Eager won: 9 s of latency is worth more than 8 MB while both fit. Wider groups in its comparisons
then took the tape to **35.8 MB**, 75.6 MB in all. Four or six groups of tokens in place of eight cost
0.7 and 0.2 MB more.

**A wrong guess.** We first planned on fused, expecting that a second payload on all 96 logit lookups
would cost about 15% more processor time. It cost 2%, within the noise.

## Smaller savings, built in from the start

- **Products cost no tape.** The usual correction `r * r'` is left in the result as a *drift*, which
  the dealer folds into the next mask. Only attention's weighted sum, multiplied twice, pays. By
  count, that saves about 0.9 MB.
- **The sampled token is never looked up.** Sampling ends with its one-hot vector, and the first
  layer is a linear map of that.
- **The check takes no exchange.** It rides on the next token's first two frames.

## What is out of reach

Ordinary homes need 11 exchanges and about 20 MB. Flat sampling with the draw on the lookups would
reach 12, at about 44 MB of tape. Each further exchange needs 16 payloads on every score.
