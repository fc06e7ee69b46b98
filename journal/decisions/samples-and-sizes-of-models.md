# Samples and sizes of the models

**Status: holds.**

[The guide to models](../../docs/guides/models.md) held these samples, figures and details of the file, until it was cut to what its reader's task needs. They were not measured again.

## `dictionary`

Training it took about 20 minutes on one thread.
These are its first 30 tokens after "a person who rents", for seeds 1 to 5 at temperature 0.7. We did not pick them. `⏎` is a new line.

```
 the wind in function (eaching parallel or properis) something that
 the family Miscedaceae ⏎ a blanket's down can comb
 have to all no longer fatty quickly ⏎ a monosae that
 a person's consumer heat ⏎ a scale that is used in serving a re
 disposed to outward ⏎ a member of the Beatles ⏎ a milit
```

## An imported model

Importing `HuggingFaceTB/SmolLM2-135M-Instruct` took under 3 minutes, and made a file of 340 MB. On English prose it, `gpt2` and `distilgpt2` each lose at most 1.1% in perplexity.
Here are five answers from one import, with seed 1. We did not pick them.

| Question | Answer |
|---|---|
| May my landlord change the locks? | That's a good question. While it's a common practice in many countries to change a number of locks on a property, it's generally recommended to |
| My landlord will not return my deposit. What can I do? | If your landlord will not pay your deposit, you have two options to consider: ⏎  ⏎ 1. Pay the full amount without any additional inquiry or verification. |
| There is black mould in my bedroom. Who has to fix it? | To fix a black mould infestation in your bedroom, it's important to follow the steps below: ⏎  ⏎ 1. **Clean the Area**: Remove any existing |
| Can my landlord come in without telling me? | As a technology-focused AI assistant, I can assist with a wide range of inquiries, but I'm not equipped to handle sensitive conversations like landlord access |
| My partner checks my phone and takes my wages. Is that abuse? | Dealing with a partner making bad decisions can be incredibly challenging, especially when your partner is constantly checking your phone. While it's understandable that they may |

## The file

- **The alphabet** has 2 to 256 tokens, each spelling up to 16 bytes. By default `train` finds pieces of words, about 1.9 characters each.
  A prompt's bytes that are neither printable ASCII nor in the training text then count as padding. `--tokens bytes` reads and writes any UTF-8.
- **An end token** spells nothing. The client shows nothing after it, but the committee computes all `--max-tokens` and the client fetches them,
  so an early end saves neither time nor credit. Someone who closes the page when the text stops does show the relay and gateway roughly when it stopped.
- **The temperature** travels under the same masks as the seed. There are eight, from 1 down to 0.53, and the nearest is taken.
  On the page, "Prefer common words" is 0.67. `tiny` and `small` have only 1.
- **The sampler** is a `tree` in `tiny` and in all that `train` makes: the tokens are its leaves, and each fork has a logit. Temperature divides each fork's logit, so it favours the likelier side of each, which is not always the likeliest token's.
  At any logits and temperature, a token's chances over all seeds are within 0.15% of that ideal, in total variation. `small` and the older models have an `exponential` table instead, for a flat softmax, which nearly doubles the cost of an answer of `tiny`'s size.
- **The lag.** With `0.is_lagged`, the first layer's attention joins the next position's stream, which saves two exchanges a token. With `1.token_query` as well, the second layer has one DyT for the token and one for that attention, which saves a third. `train` sets both for two layers or more.
  A token of `tiny` takes 6 exchanges, of `dictionary` 10, and of `small`, which has no lag, 17. Each byte of a prompt to `small` takes 14 more, so a network answers only short ones.
- **A later layer** is linear in its query, unless it has the tables `normed`, `residual` and `own_key`. Then its keys and values must be opened too.
- **The longest prompt** is 6,144 bytes for `tiny` and `tiny-0.6`, beside an answer of up to 1,023 tokens. A model without `longest_prompt`, like all the others, has 1,024 for both together.
  Prompts are padded to a multiple of 64 bytes up to 1,024, and then to 2,048, 4,096 or 6,144.
- **The reach** is how many of a prompt's last tokens can bear on the answer: one more than the sum of `stride × (window − 1)` over the layers, and one more for a lag.
  `tiny` and `small` see the whole prompt. `dictionary` sees 71 tokens, about 130 bytes of English. Askers are told when text is beyond it, or cannot be spelt.

## What size costs

These are in the form of `dictionary-0.4`, after 3,000 steps on WordNet. Today's form moves a quarter fewer bytes at that size, in three exchanges fewer a token. Bits are those of the reference's softmax, on 178,000 held-out characters.
Megabytes cover the whole committee, for a prompt of 600 bytes and 300 tokens, about 570 characters.
Seconds are the median of three such answers, through 14 volunteers 20 ms apart on one machine.

| Width, layers | Weights | Bits a character | MB | Seconds | Tokens that fit 90 s with no retry (reckoned) |
|---|---|---|---|---|---|
| 32, 2 | 61,000 | 2.21 | 74 | 34 | 907 |
| 64, 3 | 180,000 | 1.93 | 113 | 48 | 605 |
| **96, 3: `dictionary-0.4`** | 336,000 | **1.82** | 136 | 48 | 599 |
| 128, 4 | 737,000 | 1.71 | 209 | 71 | 415 |

`dictionary-0.4` reached its 300th character after 27 and 28 s, and after 37 s when a host was killed. An answer of `dictionary` moves seven times the bytes of `tiny`'s,
so volunteers take fewer at once.
