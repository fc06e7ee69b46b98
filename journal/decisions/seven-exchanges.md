# Seven exchanges a token, and a prompt of 6,144 bytes

**Status: holds in part.** See [six exchanges, a tree, and half the work](six-exchanges.md).

At a round trip of 20 ms, nine exchanges a token make 300 tokens wait 27 s before any computing. Two of the nine were the first layer's attention.

## The lag

    stream[p] = base[token p] + attention at p - 1        (position 0 gets no attention)

The first term is linear in the token's opened one-hot vector. The second was opened while the token was being sampled, on the second layer's first two exchanges.
So the sum needs no opening, and no gate is new. The function depends on the tokens alone, so a retry that reads the answer as prompt gives the same tokens.

It is another function, so it is a field of the model's file. A file without the field keeps its digest and its answers. `tiny-0.4` and `dictionary-0.4` still ship.

`bench engine`, 600 + 300 tokens, before and after this change alone. Three alternate runs on a quiet AMD EPYC with 32 cores; medians, and ranges.
The seconds are reckoned from the counts, for 20 ms, and were not timed on a network.

| Model, batch | | Exchanges a token | MB | A host's core-seconds | A dealer's | Seconds |
|---|---|---|---|---|---|---|
| `tiny`, 1 | before | 9.03 | 21.82 | 0.443 (0.431 to 0.475) | 0.196 | 31.5 |
| | after | 7.04 | 21.80 | 0.450 (0.444 to 0.462) | 0.196 | 25.6 |
| `tiny`, 16 | before | 9.03 | 21.77 | 0.289 (0.274 to 0.331) | 0.139 | 35.7 |
| | after | 7.04 | 21.77 | 0.278 (0.277 to 0.292) | 0.136 | 29.6 |
| `dictionary`, 1 | before | 13.29 | 136.2 | 2.67 (2.63 to 2.70) | 0.91 | 46.5 |
| | after | 11.29 | 136.2 | 2.67 (2.62 to 2.80) | 0.92 | 40.6 |

It saves waiting, and no computing. `dictionary`, trained by the same command, still takes 1.82 bits a character. With 3,600 steps it took 1.80; we ship the like-for-like run.

**Later layers are not lagged.** WordNet shows no harm from that, but in a trial on keys and values, recall fell from 99% to 54%.

## Where the prompt's attention runs

| | Exchanges a token | |
|---|---|---|
| A step of its own, ahead of the prompt's rows | 7.047 | A check takes four exchanges, so two steps of two each stood idle for half of their time |
| **Each row of the prompt awaits its own** | 7.040 | The first token takes nine exchanges |

The price of the second is that a pair's other answers wait those two exchanges too, whenever a request joins. By count that is 0.3% with four answers on a pair, and 1.4% with sixteen.
`bench engine` starts its requests together, and so does not show it.

## The longer reach

`tiny`'s first layer now has 224 slots, 32 apart, where it had 32. Its slots cost no bytes, but their weights must add up within a wire.

- **A wider wire for the sums failed.** We guessed that one more digit on two words was free. Every digit corrects all 64 words that ride on it: 0.17 MB an answer.
- **Smaller weights cost no bytes.** The slots' factors were 4 or 5, and are now 1. The largest weight is 9, where it was 14.

| On prose, with 300 tokens | Correlation with the float twin | Words that wrap in 16 answers | Edits in the first 40 bytes that change the answer |
|---|---|---|---|
| `tiny-0.4`, 600 bytes | 0.956 | 102 | 40 of 40 |
| `tiny`, 600 bytes | 0.956 | 57 | 40 of 40 |
| `tiny`, 6,144 bytes | 0.945 | 27 | 40 of 40 |

A job of up to 1,152 positions reads 36 slots, and by count a host keeps 7 MB of tokens for it, where it kept 6. The first table shows no cost beyond its noise, so there is one model.
A longer job reads all 224, and keeps 44 MB. It has scripts of its own, which a volunteer records when it first meets one. 6,144 + 300 tokens take 28.8 MB and 7.07 exchanges a token.
