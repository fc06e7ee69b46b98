# The model's shape and bit widths

**Status: holds in part.** See [the second engine](the-second-engine.md), and [six exchanges, a tree, and half the work](six-exchanges.md).

## The problem

The model is frozen once the network works, and its widths fix the tape for good: an exact lookup
costs a 16-byte correction for **every bit of its input**, the bits that it rounds away included.
A token of `tiny` makes about 375 lookups. The tape goes out twice, from a budget of 80 MB an
answer, so 35 MB was the mark. Too few bits, though, and inputs wrap around their tables, and the
thing stops being a transformer.

The yardstick is the correlation of the logits with a floating-point twin (`lab/bench/realism.py`): the
same weights, with no rounding, clipping or wrapping. Each token's mean logit is taken off first.

## What was chosen

Weights are a rounded bell curve in -3..3. DyT gives -15..15, exponentials 1..31, GELU -1..31.

| Lookup | Each token | Bits read | Deviation of its input |
|---|---|---|---|
| scores, layer 1 | 64 | 10 | 168 |
| DyT into layer 2 | 32 | 21 | 110,000 |
| scores, layer 2 | 64 | 17 | 22,000 |
| GELU, layer 2 | 64 | 9 | 72 |
| final DyT | 32 | 24 | 1,460,000 |
| logits | 96 | 9 | 80 |
| reciprocals | 4 | 10 | |
| sampling | 18 | 23 | |

The first layer's keys, values and query are narrowed to 5 bits. That is free, since they are a
table over the vocabulary, and it is why its scores need 10 bits where the second layer's need 17.

## What was tried

Correlation, the mean of four seeds. "Base" read 20 and 23 bits at the two DyTs.

| Widths | 600 bytes of prose | a short question | 600 times `a` | one byte |
|---|---|---|---|---|
| base, one bit fewer everywhere | 0.32 | 0.26 | 0.00 | 0.02 |
| base | 0.92 | 0.93 | 0.48 | 0.64 |
| final DyT 24 | 0.95 | 0.95 | 0.71 | 0.94 |
| second scores 18 | 0.93 | 0.95 | 0.48 | 0.65 |
| both | 0.96 | 0.97 | 0.74 | 0.96 |
| both, and the first DyT 21 | 0.96 | 0.97 | 0.96 | 0.98 |
| one bit more everywhere | 0.99 | 0.99 | 0.96 | 0.98 |

We took the two wider DyTs (64 more levels a token, about 0.3 MB an answer) and left the scores at
17, which bought nothing on prose. One bit more everywhere would be about 1.5 MB.

**A wrong guess.** We sized the residual stream from prose, at three deviations, and called it done.
Attention averages 32 values, which shrinks them, *unless they are all alike*. A repetitive prompt,
or a short one that is mostly padding, triples the stream, and the correlation fell to 0.48. Short
questions are the common case, so that would have been the model's usual state.

**Another.** GELU first gave -1..15. That fits "5 bits" only by counting a sign that it hardly
uses: 17 levels. It now has 32.

Narrowing the second layer's values or query was dropped on paper: 32 more lookups of 11 words save
about 150 to 300 words, and the query's would add an exchange.

## `small`

No gate may read above bit 23, and 8-bit factors pass that at once. So `small` is the same
architecture with three optional narrowing lookups switched on. Dense softmax needed one more
thing: its two sums grow with the number of slots, from 1 to 1,088, and no one table fits both
ends. Both are multiplied by a public `1024 // slots`, which cancels in their quotient.

## As frozen

| | `tiny` | `small` |
|---|---|---|
| Correlation, 600 + 300 of prose: mean (worst) | 0.958 (0.942), 20 prompts | 0.993 (0.992), 6 prompts |
| Correlation, 600 times `a` + 300 | 0.92 | 0.92 |
| One-byte edits that change the answer, one at each of 600 places | 600 | |
| Entropy a token, of at most 6.58 bits | 6.0 | 5.8 |

`tiny`'s cheap prefill is a gift of having two layers: only the last 32 prompt positions need
attention of their own. `small` shows the price without it: 2,772 MB of tape against 36.
