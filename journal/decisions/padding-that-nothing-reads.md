# Padding that nothing reads

**Status: holds.**

## The problem

A committee may learn a prompt's length only to within 16 tokens. [We had let the model read the padding](serving-a-checkpoint.md#padding), and chose spaces by perplexity. That was the wrong measure: it averages over a text, and the harm is at its start. [Answers were blank](../bugs/bug-v-user-3-the-model-read-its-padding.md).

## Options

All but the last were only reckoned.

| Option | Verdict |
|---|---|
| Other tokens as padding | The model still reads a text that nobody asked |
| Pad on the right | The prompt needs no mask, but every sampled token does, and a secret place too. Those are the ones that wait |
| Sample through the last 16 positions, and force the client's tokens | Up to 15 more sampled tokens, which doubles a usual answer |
| Mask the padding, and for Llama turn only the prefix's keys by the secret amount | Nearly free. But RoPE is relative only until it is rounded, so the padding would still change answers |
| Turn queries and keys by a secret angle, in an exchange of its own | One exchange more than 17, in every block of every token |
| **Mask it, and look up whatever depends on a place for all 16 amounts** | Exact, and no exchange more for a sampled token |

## How

One step counts the numbers that are no token, and opens the count's one-hot vector under a pad. A table by place, times that vector, is linear. That gives GPT-2's embedding of places, and RoPE's centres.

- **The mask** is a lane of the lookup that makes attention's weights.
- **RoPE** is a product of two secrets. The norm's root is a scalar, so it can be multiplied into the turn, by 16 lanes of its own lookup. The product then shares the norm's last exchange.
- **An anchor** may be the slot before a token's own. For the first token that is the prefix's last, so a prompt's block with such a head takes one more exchange.

We first meant to mark each position as padding or not. But a judge must compute what the hosts do for any bytes that a changed client sends, and a count has a meaning for all of them.

## Cost

Each model's first two blocks and 512 of its tokens, with 16 tokens in and 8 out. It includes [the fix of attention's total](../bugs/bug-j-2-attentions-total-wrapped.md).

| | A dealer's MB | A host's MB | Exchanges |
|---|---|---|---|
| `distilgpt2` | 39.7 to 40.1 | 7.46 to 7.49 | 544 to 579 |
| SmolLM2 | 28.0 to 29.4 | 6.98 to 7.16 | 544 to 548 |

All the further exchanges are the prompt's. One run of each on a crowded machine showed no rise in processor time.
