# The model as a file

**Status: holds.**

## The problem

The second engine rounds each term of a linear map, and samples over powers of two. Its circuit must run any depth, width, stride and window, so tables and widths had to leave the code.
The weights were not to change.

## What the file holds

| Option | `small` |
|---|---|
| Every table that the circuit reads | 38 million entries for the terms alone |
| The real weights, quantised at loading | small, but two machines' `tanh` may differ in the last bit, and then so do their answers |
| **Every table, but the terms and reciprocals derived by integer arithmetic** | 795 KB, and `tiny` 180 KB |

Only the last was built: 75f9b3c, "Put the model's tables and widths in its file, and round and sample as the second engine does". A `Model` checks its own shapes and widths when it is made, so no file can hold a wire that the MACs do not protect.
Floating point is now only in the lab, where `blindpair quantise` makes the files. The rewritten twin's logits equalled the old twin's to 10^-14 on a test prompt, and a test pins the matrices' hash.

The reference computes a position's key and value only when attention first sees it. That skips most of a prompt without sharing the circuit's rule for doing so, and 600 + 300 tokens take 19 ms.

## Measured

Answers of 300 tokens. The prose is from `docs/`.

| `tiny` | Correlation with the twin: mean, worst | Distance from softmax: mean, worst |
|---|---|---|
| 200 prompts of 600 bytes | 0.958, 0.952 | 0.21%, 0.64% |
| 50 of 45 bytes | 0.967, 0.964 | 0.20%, 0.64% |
| 6 of one character, 600 times | **0.859, 0.680** | 0.22%, 0.63% |

`small` reached 0.988 on four prompts. Each of 1,800 one-byte edits, three at every place, changed `tiny`'s answer.

**The sampler misses 1% in one case that we tried.** With one token at 99% and the rest equal, it is 0.04% from softmax if that token is at the ceiling of the window. Two octaves lower, the whole tail falls out of the window, and it is 1.008%.
We had expected that case to pass. No maximum is subtracted, so a trained model must keep its peak near the ceiling, or widen `octaves` and `margin`.
