# Standard checkpoints: a second form of model

**Status: holds in part.** See [serving a checkpoint](serving-a-checkpoint.md).

## The problem

Blindpair ran only models of its own form, which must be trained on its wires. So nobody could bring a model, and nobody could compare its costs with those of systems that run GPT-2.
An earlier experiment had run three pretrained models on the engine's gates. It left no file format, no command and no tests, and its sampler could be 50% from softmax.

`tiny` keeps its own circuit. In the new form it would take 46 exchanges and 413 kB a token, by that experiment's count.

## The form

These choices, and the figures in this table, are the experiment's. They were not measured again one by one.

| Choice | Why |
|---|---|
| The stream is never rounded in place; each norm rounds a copy | Errors do not add up over the blocks |
| Its basis is 16 outlying directions, and a random rotation of the rest | Only those 16 need a wide range |
| Tops have 9 bits | With 8, lookups hash half as much, but perplexity rises by 6% |
| The template's prefix is computed at import | The first position is attention's sink, and its activations fit no wire |
| Attention subtracts the sink's score, or the greater of two chosen slots' | A true maximum would cost every layer many exchanges |
| Llama's `up` is never rounded | Its mask is a lane of the activation's lookup |
| No word has over 44 bits | Two MAC keys protect no more. A wider model is refused |

These are new:

- **The tokenizer is in the file,** so one hash fixes all that bears on an answer. The chat template is rendered at import, into tokens before and after the prompt. Nothing that runs the file evaluates a template.
- **The template is the model's own.** The experiment had left out SmolLM2's system prompt.
- **The baseline is `transformers`.** The experiment compared with its own float code, which would have hidden a mistake in reading a checkpoint.
- **Calibration needs no text.** It uses the float model's answers to 12 prompts, and 13 odd inputs. One text fills every position.
- **Only reading needs PyTorch,** so the tests convert a random checkpoint of each form without it.

## What integers lose

`blindpair import NAME OUT --held-out FILE`, on one thread of a crowded machine. The file held `literature` and `law`, from Debian's `fortunes`, with each entry on one line. Six windows of it were used, each filling all 512 positions.

| Model | Perplexity on that text, about 3,000 tokens | On its own answers, about 1,000 | Same likeliest token | Numbers that wrapped | Core-seconds |
|---|---|---|---|---|---|
| `distilgpt2` | 53.70 to 53.32, -0.71% | +0.82% | 93.7% | 1 | 93 |
| `gpt2` | 33.57 to 33.83, +0.78% | +1.12% | 94.3% | 1 | 130 |
| SmolLM2-135M-Instruct | 30.35 to 30.67, +1.04% | +1.32% | 93.5% | 1 | 143 |

Each is one import, and the calibration texts matter. With other samples of its answers, `distilgpt2` lost 0.86% on the same text, and SmolLM2 lost 0.82% there and 1.78% on its answers.

## The sampler

A distance here is the total variation from the softmax of the same integer logits, counted over every draw.

| Sampler | Worst distance |
|---|---|
| The experiment's: subtract a linear guess at the largest logit | 50% on real text, by its own measurement |
| Find the largest to within four octaves; a fraction of 16 bits, and a dither of 7 | 14%, with one likely token and 65,534 equal ones |
| **The same, with a fraction of 20 bits and a dither of 4** | **1.9%** in 1,500 made-up cases with two levels of logits; **1.3%** at every fourth position of the texts above |

A guess that is too low flattens the likeliest tokens, and one that is too high leaves the total too few bits. With the true band, the heaviest token always weighs 2^24 to 2^27, and neither can happen.

We guessed that this would be enough, and a test showed that it was not. 65,536 thresholds cannot be shared fairly among as many tokens. So the dither gave up three bits, and with the draw's spare bit they refine the fraction. A draw still has three bytes.
The 1.9% is the worst that a random search found, and no proof.

Two other ways to the maximum were reckoned and not built. A tournament takes 16 exchanges and a full lookup for each token. A first softmax at a high temperature cannot tell one large logit from many smaller ones.

## What remains to be built

- The circuit. [A patch](standard-checkpoints/circuit.patch) runs all three models on shares in one process, bit for bit. It changes the engine, so it waits for an independent review and a timing of `tiny`.
- Tokens of two bytes in frames, the ledger, rulings, cover and both clients. Lengths must count tokens, and be padded.
- Installing a file of 250 to 340 MB by its hash, and giving clients its tokenizer alone. The page must decline such a model.
- Deadlines, parts, seats, memory and hearings that follow from the model's cost.
- Attention's total can still outgrow its wire. The answer is then exact, and worse.
