# The target: carried, but not in time

## The problem

A run of the whole target takes 1,500 cores, and we could afford two. [Stand-ins](the-federation-at-full-size.md) had shown that the
federation could carry it, and a tenth of the size had met 60 s once, for 70 s. We had to choose one shape for the first run, and
what to learn from the second. [The figures](../docs/performance.md#the-target-on-many-machines) are in the documents.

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

## What follows

Volunteers' own machines will differ more than these did, so better machines are no answer. Not yet built:

1. A gateway moves an answer only if it would miss 90 s. It knows each pair's pace, and a move costs about 4 s, so it could aim at 60 s.
   That must not let a host draw work to its friends by being slow, nor show the attacker who moved. ([Since built](the-slowest-answers.md).)
2. Pairing the partners of evicted machines within the epoch, by public randomness.
3. A cheaper gateway: one signature for a host's whole bundle, and fronts on more than one machine.
