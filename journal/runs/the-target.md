# The target: 300 a second carried, and 120 held

**Status: superseded.** It is of code from before 0.7.0.

## The problem

A run of the whole target takes 1,500 cores, and we could afford two. [Stand-ins](the-federation-at-full-size.md) had shown that the
federation could carry it, and a tenth of the size had met 60 s once, for 70 s. We had to choose one shape for the first run, and
what to learn from the second. [The figures](the-first-engine-measured.md#the-target-on-many-machines) are in the documents, and those of the second run [here](first-engine/target-165.json).

## The shape

| Choice | Taken | Against |
|---|---|---|
| Pairs | 1,150, for batches of about 15 | 850 would probably have met 1.5 core-seconds, but at a tenth that shape had a p99 of 68 s |
| Gateways | 4 | 3 had been 90% busy with stand-ins, which send no trails. 5 cannot keep linking under 1% |
| Tick | 1.65 s | 1.5 s puts four gateways at 1.01% linked, in simulation. 1.75 s leaves a late timer only 0.1 s |

The longest wait was 1.96 s, so a tick of 1.75 s would have broken the 2 s.

## 300 a second

107,997 of 108,000 asks finished, none wrong, and 262 cheaters were evicted. The median took 59 s and the p99 74 s.

- **Slow machines made the tail.** Over the 169 volunteers' machines, the mean time of the answers that each hosted went from 54 to
  72 s. Its correlation with the time stolen from that machine was 0.90. Large batches did not: the slowest 2% had a batch of 12, and
  the median answer one of 19, since gateways already give slow pairs less.
- **Even the best machines missed**, with a p99 of 63 s. An answer waits 39 s for its frames and about 5 s for beats, and the
  rest is its batch's work on shared cores.
- **Pairs wore away.** An evicted cheater's partner waits for the next epoch, as does its replacement. 987 of the 1,150 pairs were
  in use after five minutes, so batches grew as the run went on.
- **One gateway made the late first tokens**: 1,487 of the 1,796 that took over 9 s. Their admission had taken 5 s at the median.
  We have no profile of it from that run. The busiest gateway process took 85% of a core.

## 165 a second

We spent the second run on finding a rate that held, and not on a gateway's death at the peak. All 58,575 asks finished, and 98.5% of them
within 60 s. **The p99 was 61.2 s**, so this did not hold either. On machines that lost under 2% of their time it was 51 s, and the
correlation with stolen time was 0.93.

## Wrong guesses

- That the tenth would predict the whole. At the same load for each machine its median was 50 s, and the whole's 59 s. The volunteers'
  machines were about as busy. We have not explained all of that gap; its short window ended under a falling load.
- That a fourth gateway would bring them to 70%. They ran at 87%, and at 61% with little over half the load.
- That 165 a second left a wide margin. It took 10 s off the median, but a machine that loses a third of its time is slow at any load.

## What followed

Volunteers' own machines will differ more than these did, so better machines were no answer. We built four things:
[moves that aim at 60 s](../decisions/the-slowest-answers.md), [11 exchanges a token](../decisions/eleven-exchanges.md), [a reserve of pairs](../decisions/pairs-that-wear-away.md), and [a gateway at half the cost](../decisions/half-a-gateway.md).

About 170 core-hours were left for measuring them, and the whole target takes 300. So we tried it in three parts, once each.

| Part | Core-hours | Found |
|---|---|---|
| All 2,500 volunteers, at the rate that half the machines could carry | 132 | every condition held |
| The whole rate, with stand-ins, while a gateway and the ledger's leader died | 29 | all 70,500 finished |
| The target's load on each volunteer and its line, with 100 of them | 12 | [late first tokens, and refusals](../decisions/a-dealers-line.md) |

## 120 a second, held

All 43,200 asks finished, with a median of 43 s and a p99 of 53 s. Seen from outside, the machines were as busy as at 300. One lost 38% of its time, and the
answers that stayed on it took 55 s on average, against 44 s elsewhere. 3.8% of answers changed crew; those took 49 s, and 58 s at their p99.

We cannot say how much of the gain is due to which change. Arithmetic gives 6 s to the exchanges, and a model 4 s of the p99 to the moves. Batches were also smaller, at 11.

**We kept 11 exchanges, though they cost processor time.** On one machine they took an answer from 1.46 core-seconds to [about 1.65](the-other-half.md), against a limit of 1.5. But the
rate only counts while the p99 holds, and 13 had missed it twice. [Two](../decisions/hashes-abreast.md) [changes](../decisions/the-reciprocals-leaves.md) to the kernel then won most of that back:
[three runs gave 1.42 to 1.48](the-first-engine-measured.md#against-the-first-working-version).

**Wrong guesses.** That the load of 120 a second would be about 51% of the machines: it was over 60%, with 30 volunteers on each. And that a desk would take 46% of a core at 75 questions
a second, as one machine had suggested: it took 50% at 60, and up to 64% at 75.
