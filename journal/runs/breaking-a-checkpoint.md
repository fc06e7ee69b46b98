# Breaking a checkpoint

**Status: holds** for the commits of 0.7.0 that it names.

An independent review read the circuit of [an imported model](../decisions/serving-a-checkpoint.md), attacked its gates, and used it by [the guide](../../docs/guides/models.md).
It found no way for one member to read a question or change an answer. That is a reading with tests, and no proof.

## What broke

| What happened | Cause | Now |
|---|---|---|
| A `distilgpt2` prompt of 64 tokens was charged for, and missed its deadline on a crowded machine. Both hosts were taken for silent | A step has as many rows as its preprocessing allows. An intake needs almost none, but reads the whole embedding for each token. So one call took 1.84 core-seconds, and 3 s of silence is death | An intake's step reads at most 2^28 weights: 6 tokens, at 29 ms each. The same question took 53 s with no fault, though the machine was less crowded |
| A machine that had seen a half-copied or damaged file declined the model until it was started again. An unreadable one raised an error that nothing caught | Only a missing file was looked for again | All three are. A file is hashed again only when it has changed |
| A file of 1.4 MB took 1,848 MB to prepare, where the rules asked for 170 | It had 32 heads and a prefix of 8,000 tokens. The price counted only weights and the vocabulary | A file has at most 512 positions, and a block 32 heads and 64 scales. The price counts the largest block |
| An answer's control characters reached the terminal | Such a model has a token for every byte | A terminal gets `�` for them. A pipe gets the exact answer |
| Six of 22 odd folders ended `import` in a traceback | Four had bad chat templates, one had no layers, and one asked to be sampled twice | Each is refused with its reason, or imported |
| `install-model` needed hard links between a group's roles | It took them to share a disk | It copies if it cannot link |
| The search for the offset was given as 2^112 for any model | One hash key serves a whole row. A sampler of 65,535 tokens has 2^21.5 hashes, and `tiny`'s largest row under 2^15.5 | The engine's page says 2^106. A key for each strip of tokens would win that back, and was not built |

## What held

- **The gates.** The argument has a test for each of five forms of step, on both forms of model. Each opened word has its own pad and a place in the check. No two rows share a pad, a node or a hash key.
  Twelve bits were changed in each exchange, and each either showed in the check's logs or changed nothing. After a step of junk, a replay convicts the liar alone.
- **The truncation.** No XOR of the bits that a host can compute told two masks apart. One more digit of corrections for its first result would leak, and the test shows that too. How often a lie is read does not depend on the word.
- **Text.** With GPT-2's and SmolLM2's tokenizers, no prompt that spelt a special token became one. In 3,000 random answers of split characters, the stream equalled the library's own decoding.
- **A network,** on a small random Llama: amendments to and from `tiny` with questions under way, an answer in four parts at 85 ms, and refusals before acceptance at 150 and 500 ms. A lying host and a lying dealer were each evicted within a second.
  `distilgpt2` answered a Chinese prompt exactly, with a host killed. Its hosts that were taken for silent did not rest.
- **The figures** in the results' tables equal their runs' logs. PUMA's and MPCFormer's equal that paper's tables, and SIGMA's time its abstract.

## What remains

- The price of memory is an estimate, and no bound. A file that is made for the purpose may still exceed it, once the groups have signed its hash and an owner has installed it. A judge has no limit at all.
- A host keeps the words that it received until the first token, and its count of memory omits them. The count's slack covered that in the one case measured.
- Each later part reads the whole answer so far, at over half the price of making it. So parts help only an answer that nearly fits, and most that are too long are refused.
- SmolLM2's tokenizer drops six control characters from a prompt, and nobody is told.
- No test of the suite evicts a liar through a network under such a model. `bench imported` does. On a small model, its killed host may have finished already: look at `attempts`.
