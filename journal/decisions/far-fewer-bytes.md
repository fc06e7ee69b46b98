# Far fewer bytes

**Status: overturned.** See [the second engine](the-second-engine.md).

## The problem

An answer of 600 + 300 tokens moved 75.6 MB, and about 85 on uneven lengths, against a budget of 80.
Ordinary homes need 20 MB, and 11 exchanges a token. The model is frozen, answers must stay exact,
nodes stay 128 bits, and a token may take no more than its 13 exchanges. The network costs about 10 ms
of a core for each MB, so that is the most that we would pay to save one.

**The result: a fifth fewer bytes, and a clear miss of 20 MB and 11 exchanges.**

## Measured

`blindpair bench engine`, `tiny`: both hosts' tape, and the frames. All were exact, at 13.04 exchanges.

| Commit | MB an answer |
|---|---|
| before | 75.6 |
| 0ee8ee7, "Sample without comparing the threshold's fraction, which saves 3 MB an answer" | 72.4 |
| 6868eca, "Grow each tree's first three levels from LPN, in place of sending them" | 63.5 |
| 2feb728, "Send host A only the hash of the corrections that host B applies" | 60.7 |

Then 93ee343 spent 0.9 MB on hashing less, which makes **61.6**. With that, three trials of uneven lengths, once
each, on three cores, counting every byte between nodes:

| Trial | Finished | Retries | Cover | MB an answer | Of that the engine's, counted |
|---|---|---|---|---|---|
| no delay, no faults | 60 | 0 | off | 67.9 | 66.9 |
| 20 ms; 5 more were refused | 44 | 0 | none was charged | 67.1 | 65.3, over all 49 asks |
| 20 ms; of 10 volunteers, 2 killed and 1 evicted in a minute; 13 refused | 35 | 27 | 2 questions | 83.2 | |

So TLS, beats, trails and the ledger together are 1 to 2 MB, and we left them alone. The last trial
lost volunteers over 200 times as fast as the target does, and is over the budget.

### Sprouts: the serious attempt

A level of a tree costs 16 bytes for each host, and levels were three quarters of the tape. But the
first `k` levels only ever make `2^k` sharings of a bit, and silent VOLE makes such sharings for almost
nothing: a dealer need only say, in one bit each, which to flip. So we put it *under the trees*, where
we had expected to put it under the MACs. [The format and the argument](../../docs/protocol/engine.md#preprocessing).

Three alternating runs of each, batch 16, the 256-bit VAES path of a Xeon. The losers are the commit
before, and this one with `SPROUT_BITS` changed. All were run just before the kernel's split was rewritten.

| Levels grown | MB | A host, core-s | A dealer | All four | ms for each MB saved over the row above |
|---|---|---|---|---|---|
| 0 | 72.4 | 0.274 to 0.280 | 0.053 to 0.054 | 0.655 to 0.665 | |
| **3** | **63.5** | 0.287 to 0.292 | 0.074 to 0.076 | 0.726 to 0.733 | **8** |
| 4 | 61.1 | 0.298 to 0.302 | 0.089 | 0.773 to 0.782 | 20 |

We kept three. In processor time it about breaks even; it wins because links are the scarcer thing.
It has a price beyond that: **privacy now rests on LPN as well as on AES.**

A sprout takes a host 11.5 ns and a dealer 15.3. The dealer needs only one in eight, but computes them
all, since the addresses that it read would otherwise follow the masks.

**Two wrong guesses.** We planned on four levels, from a guess of 5 to 10 ns a sprout. And we first
chose the parameters that emp-ot shipped in its earlier releases: the same base, with 918
bins of 512. Its maintainers have since replaced them, and our estimate of the newer attacks gives
them 92 bits. We halved the bins and renew the base after 1,024 of them, which gives 160.

### The sampler

Its 18 comparisons read 23 bits each, of which ten were the threshold's fraction, and carried up to 12
payloads three times over. Now the first round simply ignores the fraction. That can make it one unit
high, so the second round looks at one more boundary, and is exact. They read 13 bits and 10.

## Counted, not measured

From the recorded scripts, for 600 + 300 tokens: 117,078 trees, over 1,511,312 bits of mask.

| Part | MB, both hosts |
|---|---|
| Levels | 34.6 |
| Payloads | 19.0 |
| Openings | 3.9 |
| Host B's corrections | 2.3 |
| Bins and flips | 1.3 |
| The first base | 0.5 |

**A floor for this family:** one tree for each lookup, and one 128-bit word for each level, sent to both
hosts. Without sprouts the levels alone are 24.2 MB a copy. Now let computing be free. A level is worth
growing until its flips cost 128 bits, which is at seven or eight levels, and that leaves 12.9 MB. One
payload for each lane of each tree adds 3.1. That is **32 MB for two copies**, before a single opening,
and with trees of 2^24 leaves expanded whole. No tuning of this design reaches 20.

| Not built | Would save | Why not |
|---|---|---|
| Attending only to real slots in the first layer | 0.9 MB in steps of 8 slots, 1.7 at best | each further form splits a batch, at every exchange |
| Opening only the low 24 bits, with SPDZ2k's batched check | about 2.4 MB | a random combination can hide an error, so the check would fall short of 2^-40 on our 24-bit wire |
| Silent VOLE under the masks' MACs | 2 MB at most, now that only B is sent them | a second expansion, over another ring |
| Compressed unit vectors (Agarwal et al. 2024) | most of the levels | as we recall it, two parties need homomorphic secret sharing: public-key work for each of 117,000 trees. We could not get the paper |
| Taking a borrow as the XOR of nodes, with the offset for its MAC | the low payloads | the summed node depends on the opened value, so no dealer can correct it into the ring: one more exchange for each lookup |
| Stopping seven levels early | seven levels a tree | the bits in a leaf have no MAC, and need that exchange too |
| Skipping the lowest levels, and redoing a close case | several levels a tree | which cases are close tells of the prompt |
| One payload for the top and the first group | 16 bytes a tree | every leaf must then be hashed: about 17 ms for each MB |

We know of no way below the floor that does not add exchanges, and homes need two fewer. For them the
model would have to change: fewer lookups, on narrower wires.
