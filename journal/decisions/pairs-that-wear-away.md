# Pairs that wear away

**Status: overturned.** See [every pair works](every-pair-works.md), and [draws that wear](draws-that-wear.md).

**The problem.** [At the target](../runs/the-target.md), 1,150 pairs fell to 987 in five minutes, and batches grew to match. An evicted
machine's partner waits for the next epoch, and so does every newcomer. That run turns another serving machine into a cheater after each eviction,
so it is harsh: ordinary churn breaks under 1% of the pairs in an epoch. But a cure must not let colluders find each other,
must leave a question's candidates alone, and should not make everyone fetch the 295 kB roster more often.

## Seven cures, in a model

7b57d0e, "Model seven cures for pairs that wear away, each under attack". It has 2,500 machines, the target's wear, and 500 epochs of 300 s
a row, but no operators or caps. The last column is the share of working pairs that are two colluders, when 3% collude and try the one
attack that we modelled for that cure. So it is a least harm. Without an attack it is 0.09%, give or take 0.01.

| Cure | Of 1,150 pairs: mean, worst 1% | Of 1,000 | Of 250 | Rosters in 300 s | Colluders' pairs, of 1,150 |
|---|---|---|---|---|---|
| None | 1,068, 984 | 928, 854 | 232, 209 | 1 | 0.10% |
| A new epoch when 4% are idle | 1,128, 1,105 | 981, 961 | 246, 241 | 3.7 | 0.15% |
| Epochs of 100 s | 1,123, 1,091 | 976, 947 | 244, 233 | 3 | 0.09% |
| Each minute, pair the idle anew, by fresh randomness | 1,134, 1,113 | 986, 968 | 246, 239 | 5 | **0.83%** |
| The same, but only the partners of the evicted | 1,134, 1,113 | 986, 968 | 246, 239 | 5 | 0.10% |
| **A reserve, drawn with the rest** | 1,133, 1,070 | 1,000, 1,000 | 250, 250 | 1 | 0.10% |
| A reserve, and epochs of 240 s | 1,143, 1,104 | 1,000, 1,000 | 250, 250 | 1.3 | 0.10% |

- **An earlier epoch** can be called by 3% of the machines, who need only leave when they dislike a draw. And an epoch that is cut short gives
  a gateway [a second list](stranded-asks.md) for each question in hand.
- **Short epochs** are safe, and deltas could make their rosters small. But a pair lives on for a minute of old rosters and a minute of answers,
  so a host would keep about 2.2 batches going in place of 1.4. By [the lanes' figures](few-batches-or-many.md) we estimate 8% more processor time.
- **Mending every idle pair** is the trap that the design foresaw. Colluders stall together, and make up much of a small pool. Fresh randomness does not help.
- **Mending only after evictions** is nearly safe, since nobody can have an honest partner evicted. Colluders whose partners cheat could still
  time their accusations. It needs a new roster each minute, so deltas in two clients and every node, and a new kind of round among the
  registries. For all that it beats the reserve only where nearly every machine hosts already.
- **One understudy for each host** was weighed on paper. A candidate would then depend on strikes, which a client hears of up to a minute late.

## The reserve

2d2991c, "Draw a reserve of pairs, which go to work as others break, and cap boasted seats everywhere". The draw makes up to a third more pairs than
`max_pairs`. That lasts exactly until a quarter of all are idle, which brings a new epoch anyway. Candidates come from all pairs alike, and
a gateway lets the reserve rest, as it already did with strained pairs. **No strike ever makes a pair**, so there is nothing to steer. Colluders can
bring the reserve to work by leaving, but it is as random as what it replaces. In the model that halved what they could read.

| With the real draw, `blindpair odds` | Before | After |
|---|---|---|
| 3% read, and alter | 0.43%, 0.52% | 0.42%, 0.51% |
| The same, with the gateway | 6.7%, 8.1% | 6.4%, 7.8% |
| 10% read | 4.5% | 4.5% |

Those differences are noise. The roster grows by 0.6 to 1.2 kB, and no message changes. In the linking study at the peak, 800 pairs gave 0.71%
linked, and 0.67% with 266 more in reserve. The reserve got 1.7% of the newcomers, nearly all in the tick after a burst.

**Why it rests.** Working from the start, it would be no more than a larger `max_pairs`: smaller batches early, the same late, and more exchanges to pay for.
It does take retries and moves, for which an idle pair is best.

**Two traps.** Pairs came out region by region, with a capped operator's machines at the front, so the reserve would have been one region's and that
operator would have had more than its share of the work. They are now shuffled again. And drawing the reserve from the machines left over would
have filled it with the very ones that the caps keep out.

**A fault in the study.** Its rows for 800 pairs had in truth run with the usual 250, so [larger crowds](larger-crowds.md) had no ground
to say that 800 were hardly better. Run again, they give 0.71% in place of 0.73%, and with four gateways 0.74% in place of 0.91%.

## What remains

A reserve needs machines. Of 2,500, it keeps about 1,070 pairs at work through an epoch at the target's wear. With 1,150 it runs out after about
three minutes, and the epoch ends 7% short, where it ended 14% short. Stalled pairs are not struck off, so nothing replaces them, though a gateway turns to the
reserve when a question's other candidates are worse. The figures for wear are the model's: the reserve has not yet run on many machines.
