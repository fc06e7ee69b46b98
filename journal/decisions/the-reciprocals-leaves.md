# The reciprocal's leaves

**Status: overturned.** See [the second engine](the-second-engine.md).

## The problem

[Eleven exchanges](eleven-exchanges.md) took an answer from 1.46 to 1.65 core-seconds on an AMD EPYC, against a limit of 1.5. They put
17 payloads on the reciprocal's trees, and a host hashed each of them at some 860 of the 1,024 leaves. **We cut a host's hashes by 13% and
its time in the engine by 6 to 7%, for 0.7 MB.** That is a part of what was lost, and probably does not restore 1.5.

## A token's hashes, by gate

Counted from the layouts, for `tiny` on 256-bit vectors. A host's are the mean over opened values. Sprouts and masks are left out.

| Lookup | Trees | Payloads | A host | A dealer | Trees' tape, MB an answer, both copies |
|---|---|---|---|---|---|
| Exponential, first layer | 64 | 2 | 25,900 | 1,536 | 7.4 |
| Exponential, second layer | 64 | 2 | 63,600 | 2,944 | 14.1 |
| **Reciprocal, both layers** | 4 | 17 | **62,500, now 23,400** | 192, now 328 | 0.9, now 1.6 |
| The two norms | 64 | 1 | 77,800 | 3,200 | 15.4 |
| GELU | 64 | 1 | 14,300 | 1,024 | 4.9 |
| The sampler's exponential | 96 | 2 | 37,800 | 1,920 | 9.2 |
| The rest of the sampler | 22 | 1 to 17 | 15,900 | 1,064 | 5.1 |
| All | | | **297,900, now 258,800** | 11,880, now 12,016 | |

## What we built

56bd5b5, "Hash the reciprocal's leaves only where its table steps". The table has only 125 steps, and half of them lie in its first 64 entries.
So the tree gets a second set of payloads, three levels above the leaves. Each of those 128 nodes is weighed by the median of the eight
entries under it, and a leaf by how far its own entry is from that median. Most leaves then weigh nothing, and are not hashed:
284 nodes for each payload, in all.

The tape is that of any tree with a top of seven bits and one group of three, so the dealer's code is as it was, and so is
[the argument](../../docs/protocol/engine.md#a-corrupt-host-learns-nothing) that it is noise. Which nodes a host hashes follows from the table and the opened word alone.

600 + 300 tokens, batch 16, one Xeon core held to 256-bit VAES, on a machine that others were using. Two sets of three runs, alternately.
All were exact. **None was on an AMD processor, or of a whole network.**

| | MB | A host, core-s | The same, later | A dealer |
|---|---|---|---|---|
| Before | 67.8 | 0.242, 0.242, 0.246 | 0.255, 0.251, 0.254 | 0.064 to 0.068 |
| After | 68.5 | 0.226, 0.229, 0.232 | 0.236, 0.236, 0.231 | 0.064 to 0.067 |

## Counted, and not built

A megabyte costs about 0.01 core-seconds in TLS and copies. At this Xeon's 1.6 ns a hash, that is the price of 10,000 hashes a token at both hosts.

| Option | Hashes a token | MB | Why not |
|---|---|---|---|
| The second payloads one, two or four levels above the leaves | 38,600, 26,900 or 23,600, against 23,400 | the same | Three is least |
| A narrower table | | | The sum of up to 32 weights can be anything from 1 to 992 |
| Narrower groups for the second exponential | 11,500 less | 1.2 more | Hardly pays |
| Narrower groups for the norms | 9,200 less | 1.5 more | Does not pay |
| A stub for the sampler's exponential | 6,700 less | 0.9 more | Does not pay |
| A wider top for the first exponential, and no stub, to win the bytes back | 8,100 more | 0.6 less | Does not pay |
| Other tops for the second exponential and the sampler's last comparison | 3,100 less | the same | 1% of the hashes, for two special cases |

**A wrong guess.** We suspected the repeated products in `Attention._add_at_once`. But of a token's script, 488 us now, the lookups
take 426, and all sums of products together 22.
