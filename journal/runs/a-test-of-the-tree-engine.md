# A test of the tree engine

**Status: holds** for the commits of 0.7.0 that it names.

An independent test of [the new circuit](../decisions/six-exchanges.md) and [the kernel's changes](../decisions/half-the-work.md), from 97521886 on. It asked whether one member can learn an input or change an output, and whether every answer is exact.
**It found no leak, forgery or wrong answer.** That is reading and testing, and no proof.

## What it changed

| Found | Cure |
|---|---|
| Many tests name `tiny`, so they had silently left the flat sampler, which every older federation runs. Random tampering and the sanitisers no longer ran it, and the taint test had none of its dealer's scripts | They run `tiny-0.6` too, with as many false openings and sums as before |
| The study's review asked for longer tampering jobs. They still had 64 bytes and one lot | More have up to 192 bytes and two lots |
| The wires of a token and a draw claimed 64 bits, though their masks cover 8. No gate read more, but no guard would have fired | They claim 8. No script changes |
| The test of pads asked only that they differ. An even pad, or the sum of two others, would pass | A test of their rank: see below |
| No test of addresses had a temperature | `dictionary` has one |
| The engine's pins had no unopened sum, long lot or temperature. A change to those could have kept its version, and had honest hosts convicted | Two more pins |
| **The dealer's timing attack had gone blind.** Its planted leak is a multiple of a host's work, which has halved. With `--thorough` and no defence it scored 1.9 deviations, where 4 are due. On the same crowded cores ee594123 passed | The multiple is doubled, so the leak takes as long as before. One run then gave 7.0 without the defence, and 1.1 with it |

The new tests are in `tests/mpc/test_scripts.py`, `test_tampering.py` and `test_traps.py`.

## Privacy

| Check | Result |
|---|---|
| A row's pads are linear in each host's random words. Is that map onto, modulo 2? | Yes, for every kind of row of `tiny`, `tiny-0.6` and `dictionary`. So either host alone makes them uniform and independent |
| A host's view as noise, for prompts of 150 bytes: `tiny` with no lie and with two, and `dictionary` | No bias in 264 views. A classifier's best p-value of four was 0.02 |
| Masks from the sampling seed | None, by reading. The key and the draws are inputs, under masks from the master seed |
| Secret branches and addresses | None: under Valgrind with GCC and Clang, and on ARM under QEMU, with both models' scripts; by single steps on both VAES paths, with each operation |
| Sizes, steps and chunks | They follow from the two public lengths, by reading |

## Integrity

We flipped one bit of a random opening, with prompts of 65 to 400 bytes. Half of the liars believed their lie. For `tiny` the lies fell anywhere up to the end of a second lot of 18.

| | Lies | Caught before their step's tokens | Never read | A replay convicted the liar alone |
|---|---|---|---|---|
| `tiny` | 812 | 486 | 326 | 812 |
| `dictionary` | 384 | 254 | 130 | 384 |

After a lie that was never read, the honest host sent just what it would have. A forger who changed a share was caught in each of the 58 openings of three rows of `dictionary`.
Under the sanitisers, 52 committees on the five x86 paths took junk, short and long frames, junk and short chunks, and drops. None gave a report.

## Exactness

| Check | Cases | Differences |
|---|---|---|
| ee594123's own answers, for its five files, against today's reference and shares | 103 | 0 |
| The new `tiny` and `dictionary`, reference against shares | 43 | 0 |
| All of those against the page's TypeScript | 146 | 0 |
| Arbitrary bytes as a masked input, in jobs from 1 + 1 to 7,167 + 1 | 85 | 0 |
| Random models with running sums, strides up to 2^31 and tables that fill 32 bits, on shares and in TypeScript | 75 | 0 |
| Damaged files of trees | 229 | 202 refused, and 27 exact |

Answers had 1 to 1,000 tokens, with each length around a lot's, and prompts 1 to 6,144 bytes. Those under 200 tokens were also resumed halfway. There is no greedy mode: a temperature of 0 means 8/15.

## The sampler, and the prompt

Our own convolution of the tables gives a worst fork of 0.018%. So no logits are over 0.129% off in `tiny`, or 0.147% in `dictionary`. No sum can wrap. Three things should not be read into that.

- **It holds over all seeds.** With one key and one sum of the stream, a token was up to 0.9% off in `tiny`, and 1.6% in `dictionary`.
- **The ideal is the tree's.** At the coldest temperature `dictionary` is typically 19% from a softmax at that temperature, and at most 48% in 60 positions. In 6 of them, cooling made the likeliest token less likely.
- **`dictionary` reads only a prompt's last 71 tokens,** as it did.

We suspected that `tiny` followed its prompt only because the stream's sum stirs the variates. So we changed one byte, and took that term out.

| Prompt + answer | Answers changed | Without the term | Median change of a token's chances | The same for `tiny-0.6` |
|---|---|---|---|---|
| 640 + 300 | 60 of 60 | 60 | 2.3% | 2.8% |
| 6,144 + 300 | 20 of 20 | 20 | 0.7% | 1.1% |
| 640 + 16 | 60 of 60 | 34 | 2.5% | 2.9% |

The dependence is real, and weaker than it was.

## The changed tests

We read every change to a test in the engine's commits. Both repaired traps catch their planted flaws. These limits moved, each with its subject:

| Limit | From, to | Why |
|---|---|---|
| Exchanges a token, for `tiny-0.6` | 7.05, 7.06 | Running sums add a step. It is a real loss, of four exchanges an answer |
| Output that a stopped attempt may be paid for unseen | Twice as much | Lots of 18 |
| The longest question | 32 bytes more | The key |
| A slow partner's promise | 6/7 of it | Six exchanges |

## Not examined

- The dealer's timing attack with no planted leak, or on a quiet machine.
- A whole committee on ARM, macOS, or any Python but 3.11.
- The circuit of imported checkpoints, and the training of `dictionary`.
- LPN's strength. Its parameters have not changed.
