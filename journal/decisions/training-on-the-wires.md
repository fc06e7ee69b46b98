# Training on the wires

**Status: holds in part.** See [six exchanges, a tree, and half the work](six-exchanges.md).

## The problem

A federation could serve only random weights, so nothing showed that the engine suits a model with sharp distributions and large activations.
An earlier estimate, from 15 minutes of training on 1.7 MB of WordNet, was 2.83 bits a character at `tiny`'s size, and 2.24 at width 64 with three layers. The goal was 2.2.

## The decision

The trainer's forward pass *is* the integer model: fb5c8c9, "Give a model its own alphabet, an end token and a secret temperature, and train one in the lab".
It rounds and wraps where the reference does, and its gradients follow the smooth curve behind each table. A test compares its logits with the reference's, also when wires wrap.
We did not try training in floating point and quantising afterwards, as `tiny` is made. That loses about 4% of the correlation even with random weights, and nothing would keep a wire from wrapping.

Two penalties stand in for what the circuit lacks. One keeps wires within 80% of their range. The other keeps the sampler's total near one octave, since no maximum is subtracted.

## The shape

After 500 steps on 8.8 MB of WordNet, scored on 40 held-out paragraphs. Megabytes are for 600 + 300 tokens, with the first sampler.

| Width, layers, heads, neurons | Bits a character | MB | Exchanges a token |
|---|---|---|---|
| 32, 2, 2, 128 | 2.51 | 68 | 9 |
| 64, 2, 4, 512 | 2.26 | 101 | 9 |
| 64, 3, 2, 256 | 2.26 | 108 | 13 |
| 64, 3, 4, 256 | 2.22 | 128 | 13 |
| 48, 4, 2, 256 | 2.29 | 127 | 17 |
| **96, 3, 2, 384** | **2.15** | 130 | 13 |

For the same bytes, width beat both depth and heads: a matrix is local work, and only its inputs and outputs are opened.
With 3,000 steps the last reached 1.82, and became `dictionary`: d0a022d, "Ship a model trained on WordNet, and have the engine's benchmark say what fits the deadline".
Held-out paragraphs lie between training ones, whose subjects are related, so other English would score worse. [Another entry](samples-and-sizes-of-models.md#what-size-costs) has the final table.

## A wrong guess: the penalty does not hold the peak

We put the sampler's ceiling one octave above the level that training aims at. The total strays further than that, and logits reached 4.4 octaves above the level.
Bits a character did not show it, since they come from the logits. Total variation from the softmax did, at 5,660 held-out positions:

| Ceiling above the level; octaves | Temperature 1: mean, 99th percentile, worst | 0.67 | 0.53 |
|---|---|---|---|
| 1; 15 | 0.75%, 10.8%, 43% | 0.79%, 9.0%, 48% | 1.01%, 12.4%, 49% |
| 3; 15 | 0.59%, 2.5%, 21% | 1.07%, 9.6%, 39% | 1.90%, 19.7%, 75% |
| 3; 18 | 0.33%, 0.7%, 21% | 0.40%, 1.8%, 31% | 0.53%, 4.7%, 35% |
| 4; 18 | 0.35%, 0.7%, 3.7% | 0.47%, 3.1%, 29% | 0.72%, 7.3%, 38% |
| **5; 21** | **0.31%, 0.6%, 0.7%** | 0.34%, 0.8%, 20% | 0.39%, 2.5%, 33% |
| 6; 21 | 0.32%, 0.6%, 0.8% | 0.37%, 1.6%, 6.9% | 0.50%, 4.3%, 31% |

We took the bold row, for 5.9 MB more: 82c2795, "Widen the trained model's sampler, whose ceiling clipped one position in a hundred, and break the page's lines between words".
Two MACs protect no wider window in a ring of 64 bits. Training again, with PyTorch 2.13.0 on the same processor, gave the same file to the bit.

## The paper cost of 100 million weights

We counted the bytes of one more token, for untrained models with two heads: 262 and 339 kB at width 64 with two and three layers, and 511 and 758 kB at width 256.
So a later layer costs 20 + 0.89 x width kB, and the rest 160 + 0.41 x width. Width 768 with 14 later layers of 12 x width^2 weights has 99 million, and costs 10.3 MB a token.
That is 3.1 GB for 300 tokens, and 2.0 GB for the 2,821 rows of layers that a prompt needs. A layer's terms are 768 x 128 x 6,144 entries of four bytes, or 2.4 GB.
Processor times from the same runs were too noisy to extrapolate.

## Left

A volunteer divides its seats by how much more preprocessing the model takes than `tiny`. It does not count the model's own tables against its memory limit, and the roster still lists its seats for `tiny`.
