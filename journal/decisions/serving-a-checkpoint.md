# Serving a checkpoint

**Status: holds in part.** See [no second opinions](no-second-opinions.md), and [padding that nothing reads](padding-that-nothing-reads.md).

## The problem

[An imported GPT-2 or Llama](standard-checkpoints.md) ran on shares, but only in one process. Everything around the engine took a token for one byte, a model for one frame, and a chunk for half a megabyte.

## Tokens of two bytes

| Option | Cost |
|---|---|
| Seal tokens of either width | A width in every frame, poll, proof and ruling, and in both clients. Reckoned, not built |
| Make every token two bytes | `tiny`'s polls would carry fewer |
| **Send each as two tokens of one byte** | Five more bytes of tag, and three of draw, for a token that costs 40 MB |

So no format changed. The circuit opens a token's group and its member under a pad each, and the first byte has all the round hashes. A client keeps only whole tokens, so a retry never begins inside one.
The client's usual draws have seven random bits in each byte. Six of those bytes give the sampler's 24 bits, so masking needed no branch either.
The shortest round length, 16, is now 8 tokens, which lets a short answer come in two parts.

## Padding

A mask for padding would have to be secret, and so would the positions. So the model reads it.
We guessed that repeating the prefix's last token would be the most natural. For GPT-2 that is the end of a text, which is attention's sink: 181,733 numbers wrapped in three sentences, and the output was noise.

| Perplexity after 0 to 15 tokens of padding | None | Newlines | **Spaces** |
|---|---|---|---|
| `distilgpt2`: 3 sentences; 512 tokens of the GPL | 33.6; 52.4 | 34.3; 52.2 | 34.8; 53.1 |
| SmolLM2: the same | 17.3; 56.9 | 18.8; 55.2 | 17.3; 53.2 |

We chose on the three sentences, and the larger sample shows no clear winner. Both are small. Calibration sees no padding.

## Scripts

A block's script has thousands of instructions, and takes half a second to record. A request cannot wait for that, so a volunteer records all of them first.

- With a form for every 32 of 512 positions, SmolLM2 would have needed 2,880. No answer that reads more than about 128 tokens fits a deadline, so a network serves 128, with two counts of slots. That leaves 360.
- Lookups that are alike, such as all the heads', now share a chain of borrows. Its gain was not measured alone.
- Only the kernel's form of a script is kept. At first that freed little: `gpt2` still held 4.7 GB, since an array of `ctypes` keeps objects for each element that it was built from. After a copy, `distilgpt2` settles at 1.42 GB.
- Recording its sampler still peaks at 3.1 GB. The rules name that peak, so a volunteer declines before it reads the file.

## A gate that only truncates

Three fifths of a block's lookups returned their own index. [The new gate](../../blindpair/mpc/checkpoint/truncation.py) continues the chain of borrows through the top instead, and is exact where a wire wraps.
These are SmolLM2's first three blocks and its sampler, with 16 tokens in and 5 out. Each row has two runs, side by side on a shared machine.

| | A dealer's MB | MB between the hosts | A host's seconds in the blocks |
|---|---|---|---|
| A DPF for each | 100.5 | 22.4 | 1.38, 1.65 |
| The gate | 88.2 | 29.8 | 1.00, 1.06 |
| With longer digits, as if a host's byte cost 2.5 | 92.7 | 23.5 | 1.10, 1.10 |

We had hoped for half the time and a quarter of the bytes. It gave about 30% of the blocks' time and 6 to 8% of all bytes, since longer chains cost both.
At 2.5, `gpt2` on 128 tokens still sent 381 MB between its hosts, and the goal was 350. The weight is now 4, which gives 325.

Two more changes were not measured alone. A prompt's last block computes only keys and values, but for its last position. And a step holds 8 MiB of rows, where it held 4.
With all of them, `gpt2` on 128 tokens went from 4,369 MB and 18,710 exchanges to 3,416 and 6,647.

**Threads were not built.** In a profile with the new gate, trees were about 30% of the kernel's time, linear maps 30% and the PCG 24%. So a second thread for the trees could save at most 15%, on a machine that lends a second core.
And at 100 Mbit/s the dealers' lines bind first: `distilgpt2` takes 32 s to deal, and 11 to compute.

## Promises

- **Lines.** Gateways admit by the hosts' promises, which knew nothing of that limit. So a volunteer must lend 100 Mbit/s, and a host promises no more than such a line can feed.
- **Timeouts.** A sampler's chunk is over 10 MB. A host's patience grows by a second for each megabyte of its job's largest chunk, so a slow honest dealer is not accused.
- **A fault that a test found.** Among eight operators, the first opinion's committee can leave none for the second. The first was charged, and the answer never shown. Now neither takes an offer until both have a committee.
- **Another.** A local network began its registries four minutes before SmolLM2 was prepared. By then they listed latecomers slowly, and it never became ready. It now prepares first.

## Serving it in 0.7.0

The sections above are of the unreleased work, which showed an imported answer to two committees and gave clients only the tokenizer. Colluders can forge both opinions, so we kept the rule that no question leaves without a replay.

| Option | Verdict |
|---|---|
| Clients download the file from a relay, as they do a small one | 250 MB for every visit. Not built |
| Check the answer in one pass, after it has come | Ten times cheaper, but it could not stream, and its work would date the answer |
| **The asker installs the file, and the page declines** | One committee is enough, and nothing new is trusted |

The rules carry only the file's hash, its tokenizer's, the context and the memory. `install-model` writes the tokenizer beside the model, so only the process that replays loads the weights.
Gateways needed no new rule: volunteers send them a table of sizes, as for any model, so a slow line is refused work and needs no floor of 100 Mbit/s. Judges now record their scripts as they prepare.

**A wrong guess.** That the table was all that admission went by. It also allowed any start the work of 120 output tokens, which is 94 s of this model, so the first run refused everything. It now allows at most an eighth of the context.

`distilgpt2` went through `up` with 14 volunteers at 20 ms, on six cores that other work was crowding. Times are of the whole command, with the replay.

| Ask | Tokens | First word, s | Whole, s | Outcome |
|---|---|---|---|---|
| Two plain ones | 16 | 22, 20 | 57, 56 | Equal to `reference` |
| Three short ones | 8 | 22 to 29 | 43 to 49 | Equal |
| Too long | 100 | | 12 | Refused, free, with 16 as the length that fits |
| A host was killed after the first word | 16 | 24 | 96 | **Out of time.** It kept its credit, and what it had shown |
| A starved host was taken for silent | 16 | 25 | 64 | Equal, after a retry |
| A member lied | 8 | 24 | 91 | Equal, after a retry. The liar was evicted, and nobody else rested |

Later that day, on c8bfdb81 and with all 32 cores to choose from, a plain answer of 16 tokens took 54 s. Three more lost a host, one of them 20 s after its first word. All were equal, in 67, 69 and 73 s.

## What remains

- A volunteer that lends more than its line has still deals, and its answers can miss the deadline.
- A judge's replay takes as long as the answer did. The liar rests meanwhile, and so do its three fellow members (D8).
- A step still runs on the host's event loop. With seven processes for each core, SmolLM2's hosts were taken for silent, and three machines left the roster for ten seconds. None rested, but no answer had come when we stopped that run.
- A volunteer keeps an earlier model until it is started again.
- Attention's total can still outgrow its wire. The answer is then exact, and worse.
