# Six exchanges, a tree, and half the work

**Status: holds.**

## The problem

Two rounds of tuning had gained 1.1 times. A count showed why: the flat sampler took 58% of the PCG's outputs, and the PCG is the largest part of the engine's time. The cure had to be less work, and so another model.
A study proposed a tree sampler, a second layer that is linear in its query and takes the token apart, and running sums for the prompt. Its review found the tree 1.2% off, wrapping on peaked logits, and without temperature.

## What each change gains alone

For 600 + 300 tokens. Counts are one host's, for a token. Core-seconds are of all four members, by `bench engine` at batch 8, three turns on a crowded machine, so trust them to about 10%.
The first row is commit 42779aaa's circuit. Each of the others but the last adds one thing to `tiny-0.6`, and all of those have the long lots.

| | PCG outputs | AES blocks | Multiplications | Bytes sent | Exchanges | MB | Core-seconds |
|---|---|---|---|---|---|---|---|
| Before | 27,500 | 67,500 | 441,000 | 8,360 | 7 | | |
| The first layer's product in two exchanges | 27,500 | 59,200 | 441,000 | 8,168 | 7 | 21.6 | 0.92, 0.82, 0.82 |
| And running sums: **`tiny-0.6` today** | 27,500 | 59,200 | 386,000 | 8,168 | 7 | 21.0 | 0.85, 0.80, 0.75 |
| The tree, with 16 roots | 13,000 | 39,500 | 388,000 | 3,624 | 7 | 14.4 | 0.60, 0.49, 0.46 |
| A linear layer | 27,500 | 55,100 | 240,000 | 8,120 | 7 | 20.6 | 0.77, 0.62, 0.75 |
| A linear layer, apart | 27,500 | 55,100 | 250,000 | 8,112 | 6 | 20.6 | 0.72, 0.67, 0.74 |
| All: **`tiny`** | 13,000 | 35,400 | 252,000 | 3,576 | 6 | 14.0 | 0.44, 0.38, 0.44 |

Running sums also cut a host's history from 7.2 MB to 1.0. They cost a step, whose check a short pass must wait for: four exchanges an answer, if the prompt has over 64 bytes. So `tiny-0.6` went from 7.04 exchanges a token to 7.06.

Against ee594123, side by side, three runs each, with the kernel's changes and every answer exact. Each first run warms up.

| Prompt + answer, batch | MB before, after | Core-seconds before | After |
|---|---|---|---|
| 600 + 300, 16 | 21.8, 14.0 | 0.96, 0.85, 0.92 | 0.50, 0.44, 0.46 |
| The same, keeping `tiny-0.6` | 21.8, 21.0 | The same | 0.86, 0.74, 0.71 |
| 600 + 300, 1 | 21.8, 14.1 | 1.56, 1.24, 0.98 | 0.72, 0.55, 0.54 |
| 600 + 16, 4 | 2.8, 1.8 | 0.31, 0.11, 0.10 | 0.19, 0.07, 0.07 |
| 20 + 1,000, 1 | 67.8, 44.1 | 3.60, 3.44, 3.38 | 2.00, 1.61, 1.48 |
| 6,144 + 300, 1 | 28.8, 15.3 | 2.13, 1.51, 1.36 | 0.89, 0.64, 0.57 |
| `dictionary`, 600 + 100, 1 | 50.4, 38.9 | 3.23, 2.32, 2.35 | 2.58, 1.63, 1.55 |
| `small`, 60 + 8, 1 | 28.2, 28.2 | 2.38, 1.58, 1.72 | 1.97, 1.33, 1.36 |

So the engine alone takes 0.51 of its time at equal batches, and 0.85 with the old model. About two thirds of the gain is the new model's.

## Where the variates come from

**A wrong start.** The review asked for variates at the logits' full width, so we had the client send eight of 16 bits for each token. That is 4.8 kB for 300 tokens. But a poll carries 1.6 kB a second, and a retry's draws cannot go ahead: its last poll has room for 912 bytes of them.
The first token would have come 2 s later, and each host's death would have cost 3 s more. The study's seven bytes a token would have cost a poll too.

| Option | Why not |
|---|---|
| A seed for a host or a dealer to expand | A sampling seed can be guessed, and variates foretell tokens |
| Reusing variates between tokens | An answer's tokens would no longer be independent |
| Today's 21 bits alone | So few points are about 0.27% off, by count |
| A window over the next seven draws | It adds 21 bytes to a retry's last poll, which has 12 to spare |
| One table from a uniform word to a variate | It needs 13 bits, which is 115,000 AES blocks a token |

**Chosen.** A draw keeps its three bytes, and an answer gains a key of 32, which goes ahead with the prompt. A byte of the key plus a public mix of the draw is a uniform word, and sums of masked bytes are free. A variate is the sum of three tables' entries, at three such words. That costs 336 outputs and 1 kB of preprocessing a token, or 0.6 MB an answer.

We fitted the tables by annealing, to the worst gap between their sum's distribution and the logistic one.

| Bits of the tables | Worst gap, after 10 s | After 3 minutes |
|---|---|---|
| 7, 5 | 0.13% | |
| 5, 5, 5 | 0.15% | |
| 6, 5, 4 | 0.094% | |
| 6, 5, 5 | 0.071% | 0.030% |
| 5, 5, 4, 4 | 0.055% | |
| **6, 6, 4** | 0.031% | **0.018%** |

A way has seven or eight turns, so no logits can be more than 0.13% off in `tiny`, or 0.15% in `dictionary`. On prose we found 0.011%. Temperature scales the logits, as it did, so one fit serves all eight.

That is exact for one token over all seeds. **An answer's tokens share a key, so their independence is only tested, and not proved.** For two fixed keys we counted all draws at one position: they were 0.6 and 0.7% off for one value of the stream's sum, and 0.11 and 0.15% over all its values.

## A tree is too steady

One changed byte at the start of 6,144 no longer always changed the answer. The first changed token came after 74 on average, where it had come after 15.
Most of that was the sampler. The flat one rounds weights to powers of two, so nearly any change moves its token. A tree with the same variates changes its token only as often as the distribution changes.

| Summed over 300 tokens, the change in the ideal distribution | Total variation | Correlation with the twin |
|---|---|---|
| `tiny-0.6` | 3.3 | 0.955 |
| **`tiny`** | 2.2 | 0.951 |
| With a DyT twice as steep on attention | 2.6 | 0.925 |
| With logits 1.6 times as large, for 6% more outputs | 3.0 | 0.954 |

None was enough. So the last stream's sum is mixed into the words too. It costs nothing, leaves each word uniform, and brings the wait to 10 tokens. It adds no real dependence: the new model's is two thirds of the old one's, and a test now checks the logits as well as the answer.
At 600 bytes, 120 edits of 120 changed the answer. Without the first layer's attention a token's distribution moves by 46%, and without the second's by 51%.

## The two models

`tiny` keeps its random weights but for the unembedding. With whole products and two DyTs, its correlation with the twin fell to 0.90, and 0.25% of scores wrapped. A search over the scales brought those to 0.951 and under 0.001%, with no wider wire. Its entropy is 5.4 bits a token.

`dictionary` has its tokens sorted so that those which follow like tokens share a fork. We did not train it unsorted.

| | Steps | Bits a character, on 400 held-out paragraphs |
|---|---|---|
| `dictionary-0.6` | 3,000 | 1.820 |
| The new form | 3,000 | 1.880, or 3.3% more |
| **`dictionary`** | 4,000 | **1.855**, or 1.9% more |

So it meets the limit of 3% only by a third more training. Its `tree.mixing` was written afresh after training, which never reads it.

## What is left

The first layer's product had a lane for each of its 64 sums, on a DPF of 128 leaves. No token waits for it, so it now takes one more exchange. That needed the gate `steady`, since a product cannot be a factor: the dealers share out its mask, for the same bytes as the lanes and no AES.

By `perf`, at batch 16, the PCG is now 49% of the kernel's time, other operations on words 14%, DPFs 12%, and products 10%. Of a token's 13,000 outputs, the sampler takes 4,500, attention's scores 2,560, each of two DyTs 2,048, and GELU 1,536.

| Idea | By count | Why it was left |
|---|---|---|
| Five digits for each DyT, and not four | 4% fewer outputs, 9% more instructions | No gain when measured: 0.49, 0.40, 0.43 |
| Working out each table's last entry from its parity | 7% fewer outputs | Under 2% of the time, before its own XORs. Not built |
| Reading each running sum once | 10% fewer operations on words | About 1% of the time. Not built |
| No lanes in the second layer's product | 8,400 fewer AES blocks | A seventh exchange |
