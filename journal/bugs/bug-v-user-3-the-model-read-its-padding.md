# V-user-3: an imported model read its padding

**Status: fixed.**

**Found by** an independent test of f22a852b.

Asked the README's question, `distilgpt2` answered with only spaces for 18 seeds of 40. The reference agreed, so no check failed.

**Cause.** A prompt was padded with the token for a space, and the model copied it. The import measured its loss on texts without padding.

**Fix.** Padding is a number that is no token, and the model does not read it. The reference drops it. The circuit [skips a secret count of positions](../decisions/padding-that-nothing-reads.md), and computes the very same integers. Jobs have the lengths that they had.
The import now measures its held-out answers as a client would send them.

Twelve short prompts, on files that 0.7.0 imported. The divergence is the Kullback-Leibler one of the first token, from the original model in `transformers`.

| Model | Mean divergence before; worst | After; worst | Same likeliest token, before and after |
|---|---|---|---|
| `distilgpt2` | 0.516; 2.458 | 0.003; 0.005 | 4, 12 |
| `gpt2` | 0.452; 1.251 | 0.004; 0.007 | 7, 12 |
| SmolLM2-135M-Instruct | 0.414; 2.498 | 0.031; 0.131 | 7, 10 |

SmolLM2 imported again has 0.020, 0.049 and 12: see [S-7](bug-s-7-a-text-split-in-parts.md).

**Cost.** Dealers send 1 to 5% more. The engine's version is 18, and every imported model's answers change unless the prompt needed no padding. The files, and the built-in models' answers, do not.

**Tests.** `tests/mpc/test_checkpoint_padding.py`, and `test_the_loss_counts_the_padding_that_a_committee_is_given`.

The first script, and its control, now pass.
