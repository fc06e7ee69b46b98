# Slow pairs, judged against the others

**Status: holds.**

**The problem.** Starved pairs made the tail of [the third run](../runs/where-the-time-goes.md#what-stands-in-the-way-now): a p99 of 65 s, where the aim is 38. A pair that told the truth was accepted up to 88 s, and never left.
But whatever slow pairs lose goes to colluders too, who can always be among the best.

**The choice.** One rule, `slow_share`, says how many of the pairs a newcomer may pass over (`gateway/stragglers.py`). Fewer answers are moved, which pays for about a fiftieth, so that is the default. **It does not reach 38 s if more than one machine in a hundred is starved.**

## What is counted

[The tables of odds](../../docs/SECURITY.md#coalitions) count a question's first committee, among honest machines that are alike. There nobody is passed over, up to a share of 0.05, so no figure changes.
They would not count a move anywhere, though it shows the question to four more machines. So we held the default to a stricter measure: **every committee that sees a question,** with colluders on the best machines and boasting, as a multiple of the tables.

No draw can make that less than 1. Colluders can behave as the honest do, and then have each of the five couples that can read by chance. So only retries and moves can pay for passes.

## The study

`python -m tests.gateway.peak_study third rare --slow-share 0.02 --slow-share 0.1 --scale 0.25` runs real gateways' cores on a made-up clock, here with 625 volunteers and 75 asks a second. It used to give 38 s for the third run, so we fitted it again.

| Seconds to finish, by what the worse host lost | under 2% | 2 to 5% | 5 to 10% | 10 to 20% | 20 to 30% | 30 to 40% | over 40% | p99 | Moved |
|---|---|---|---|---|---|---|---|---|---|
| The third run | 25.4 | 26.4 | 28.4 | 31.5 | 37.8 | 46.9 | 55.8 | 65.0 | 2.9% |
| `third`, seed 0 | 24.2 | 26.2 | 27.2 | 31.2 | 39.2 | 46.2 | 57.2 | 64.2 | 2.6% |

`kind` has [a later run's](../runs/the-peak-of-0-8-0.md) machines, which lost 3%: it gave 37.2 s, for a real 36.6. `rare` replays the losses of the full run after that, in which two or three of 97 machines lost over 40%. It is 4 s kinder than that run.

We tuned on seeds 0 and 1. These are seeds 2, 3 and 4, or the first two, at d9fa8ebc. *Before* is that commit with the old rules put back. Each cell has the p99s in whole seconds, and the mean multiple read, which is good to about 0.005.

| | `third` | `kind` | `rare` |
|---|---|---|---|
| Before | 72, 60, 58; **1.085** | 41, 37; **1.053** | 42, 42; **1.044** |
| Only fewer moves | 71, 62, 59; 1.079 | | |
| **0.02, the default** | 62, 57, 57; **1.088** | 37, 36; **1.051** | 38, 39; **1.053** |
| 0.035 | | | 35, 36; 1.060 |
| 0.05 | 56, 54, 55; 1.103 | | 35, 34; 1.068 |
| 0.1 | 52, 51, 52; 1.138 | 34, 33; 1.093 | 34; 1.103, of one seed |
| 0.3 | 50, 49, 49; 1.270 | | |

**The default is not quite free.** On `rare` there are no moves to save, so colluders read 0.9% more than before: 0.453% of the questions for 0.449%.
Colluders who slow every committee that they cannot read now gain less (`dawdling`, one seed): 1.31 for 1.36, with 21% moved for 30%.
A pass costs its asker a poll. Refusals stayed under 0.01%, and guessing linked 1.02% for 1.01%.

## The rules

- **A straggler** promises more than all but `slow_share` of the pairs, and far more than the median: 1.75 times by default, and 1.3 times at 0.05. A newcomer passes over two at most. A retry passes over none, since a later batch would mark its asker.
- **A liar gains nothing by it that being usual would not give.** There is no ranking among those that are taken. One that claims to be slow loses its own work, and uses up a place among the stragglers.
- **A straggler's promise no longer binds an answer to it.** One that would miss the aim may leave.
- **A move takes three slow spans, and not two,** and the answer must miss the aim even if the rest goes 15% faster. That halved the moves, from 2.3% to 1.1%. [Between homes](../runs/the-speed-of-homes.md) most had followed two slow lots at the start.

## At full size

[The peak](../runs/the-peak-of-0-8-0.md) had a p99 of 44.7 s on the default, and 42.8 s before the deaths. About 1.4% of the asks passed a pair over.
If we also leave out the 3.3% whose pair was already running at 1.3 times the median, as 0.05 would, the rest have 35.9 s. That is a count on the run's records, and no run.

Beyond the peak, three machines were starved, which is 6% of the pairs. Only 0.45% of the asks passed one over, and we suspected a bug. But admission refuses the very slowest first, and the two together were the 2% that the rule allows.

## What lost

All but the last were played only in a coarser model, which is kept in 7f3c837d. On `third` it gives 73 s and 1.084 for the old rules, and 51 s and 1.147 for a share of 0.1.

| Option | p99; read | Why not |
|---|---|---|
| Move every answer that is far slower than the median, and pass over nobody | 53 s; 1.135 | The tables would not count it, but it costs as much as passing |
| The slowest 15% of the machines only deal, from the next draw | 50 s; 1.115, by arithmetic | A little cheaper, but not free: colluders choose their mix of seats. Those with a flooded judge gain with every host's seat |
| The slower half only deal | 47 s; 1.128, likewise | Even this misses 38 s, since the others have slow spells and twice the batch |
| Pass over pairs that have just had many questions | 73 s; 1.081 | It is free, and gains nothing |
| Smooth the promises over 10 to 40 s | no change | A host's promise remembers enough |
| Let a committee's dealers host, if they are a faster pair | not played | By arithmetic a third of the price of passing. But dealers would have to be drawn in pairs, in both clients and behind routers |

**Wrong guesses.** That passing over a twentieth would pay for itself in moves: the old rules moved answers off pairs that had slowed since, and passes avoid those that are slow already.
That enough passing would reach 38 s on the third run's machines: it levels off at 49.
And that [retries could be halved](what-a-rest-does-to-running-attempts.md#since-every-pair-works), to pay for the rest.
