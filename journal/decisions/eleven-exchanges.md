# Eleven exchanges, and less hashing

**Status: overturned.** See [the second engine](the-second-engine.md).

## The problem

At [the target](../runs/the-target.md) the median answer took 59 s and the p99 74 s, against 60. Of that, 39 s is waiting for 3,900 frames,
and the slowest hosts were those whose machines were slow to wake, which they do once an exchange. An answer also cost 1.55
core-seconds, against 1.5. **We shortened the wait by a seventh, and paid for it in processor time and bytes.**

## Measured

`tiny`, 600 + 300 tokens, batch 16, one Xeon core held to 256-bit VAES, with 4 MB swept through the caches before each frame.
Three runs each, alternately, on a machine that others were using. All four were exact. None was measured on an AMD processor.

| | Exchanges | MB | A host, core-s | A dealer | Frame to frame, us | All of those, s |
|---|---|---|---|---|---|---|
| Before: db92f21 | 3,912 | 61.7 | 0.229 to 0.232 | 0.066 to 0.068 | 810 to 820 | 3.2 |
| Less hashing: b263da2 | 3,912 | 61.7 | 0.218 to 0.225 | 0.062 to 0.063 | 705 to 728 | 2.8 |
| The new product in the first layer only | 3,611 | 64.5 | 0.238 to 0.240 | 0.065 | 845 to 852 | 3.1 |
| **In both: eb98aa5** | **3,311** | **67.8** | 0.257 to 0.261 | 0.067 to 0.069 | 1,016 to 1,029 | 3.4 |

The second row is the work of e1d981f, "Hash less in the trees, draw masks from AES, and mark the trail while a frame flies". The last is
eb98aa5, "Open attention's product along with its factors, so that a token takes 11 exchanges". The third is that with
`Attention._add_stepwise` for the second layer.

Then a whole network on two cores, at 20 ms: 20 asks of 600 + 300 tokens on 8 volunteers. All 120 finished, and none was wrong.

| Three runs each, alternately | Finish, median, s | p99 | MB an answer | Core-seconds |
|---|---|---|---|---|
| 13 exchanges | 57.2, 49.2, 46.2 | 59.2, 50.2, 47.2 | 66.5, 66.3, 66.3 | 3.4, 3.4, 2.6 |
| **11** | 45.2, 43.2, 41.2 | 47.2, 43.2, 42.2 | 79.9, 69.2, 76.6 | 3.7, 3.1, 3.4 |

Those bytes include cover, which comes at random and adds about 3.5 MB here for each question: the last run had two. The cores were shared,
so these runs do not tell the processor's times apart.

Each exchange less saves 3 s, and costs about 3 MB and 0.04 core-seconds of the engine. We took both. More pairs cannot buy that time, since
even a lone answer took 47 s, and ordinary homes need 11. The price is that an answer has a tenth less room under 80 MB for retries.

## Opening a product along with its factors

Nine of a token's exchanges each come before a lookup that needs the one before. The other four were for products. Two of those multiply
softmax's reciprocal `x` by the weighted sum `y`: one exchange opened `x + a` and `y + b`, and the next opened their product.

But `(x + a)(y + b)` is already public, and it is `x y` under the mask `a b`, but for `a y + b x`. If the hosts hold shares of *that* in
time, they can take it off the stream and open the stream at once. So the masks are drawn an exchange early, as a *pad*:

- `b x` rides on the reciprocal's lookup, as 16 more payloads on two trees.
- `a y` is a second weighted sum, of weights that were multiplied by `a` on their own lookups: one more payload on 64 trees.

[We had thought](exchanges-against-bytes.md) that this needed 16 payloads on every score, because we carried the *values'* masks there.
Carrying the reciprocal's one mask is enough. Every opened word still has a fresh mask of its own and a MAC, and the kernel needed nothing new.
Over half of the added time is the reciprocal's: its table has 1,024 leaves, and each is now hashed 17 times. ([Later](the-reciprocals-leaves.md), far fewer were.)

| Counted, not built | Exchanges | Why not |
|---|---|---|
| The first layer's attention as a bilinear form in the one-hot vectors of the new token and the old | 11 | 137,000 terms a token, the same 17 payloads, and three times the memory. It would move about 10 MB less than what we built, but we estimate more processor time, and it needs a new operation in the kernel |
| 95 exact comparisons in the sampler | one less | 16 MB |
| 95 rough ones, opening both candidate tokens and a masked bit that chooses | one less | 8.5 MB, and 70,000 hashes a token |
| A stub for the reciprocal's lowest bit | | 25,000 hashes less a token, for 0.6 MB and a second kind of stub |

## Less hashing

A token's script, best of 60 on warm caches, went from 404 us to 352.

- **A node is kept in the basis that its hash reads.** The hash is `AES(s(x)) ^ s(x)`, and `s` took three of a payload's 23 instructions.
  Keeping `s(x)` in place of `x` moves it behind the hash, where only a split needs it. It is the same hash, and a test says so.
- **A table's commonest entry is taken out**, and added back in public. The zeros that remain are not hashed: 7% of all hashes, by count.
- **Masks come from AES-256.** [We had set that aside](cost-of-an-exchange.md) on this Xeon, where it gains nothing. But BLAKE3 draws
  its output side by side only with AVX-512, and on an EPYC it took 2.3% of a volunteer. The one word that a client needs is still BLAKE3's.
- **The trail's marks are made while a frame flies.** No frame needs them, and they were 5% of the time between frames.

## Tried, for nothing

These never reached main. Each is one best of 60.

| Option | Result |
|---|---|
| Hashing 2, 3, 4 or 6 vectors abreast, for the sake of AMD's slower rounds | 402, 418, 433 and 432 us, against 395. `llvm-mca`'s model of Zen 3 gave at best 14% for a split, and 20% for a payload |
| Half-word products for the public matrices, laid out in panels | 1.5 us of 376 |
| Applying a level's correction by a multiplication, in place of a mask | 356 us, against 352 |

**A wrong guess.** We expected much of the time between frames to be work that could move into the wait. But over half of it is
the trees, and what is independent of the frame in those would take as long to write and read back as to hash.
