# Where a loss spends its seconds

**Status: holds in part.** See [an attempt outlives its gateway](adoption.md).

**The problem.** A lost host may add 3 s at the median, and a lost gateway 5. They added 4.8 and 6.7. We ran the scenarios `kills` and `gateway` again, with 24 volunteers, 2 asks a second and
a round trip of 20 ms, and split each answer's gap at the moment when its client sealed the retry. The machine had 32 cores and was shared, so its load is given. Each row is one run.

| Loss | Version | Load | Answers | Until sealed | From then | Added: median, most |
|---|---|---|---|---|---|---|
| Gateway | dd13741 | 22 | 84 | 2.8 s | 4.2 s | 6.7, 7.9 s |
| | 659fd43, which looks again after half a poll | 17 | 78 | 1.8 | 3.2 | **4.2**, 4.9 |
| | c0a6fe5, the same rule | 103 | 78 | 1.8 | 3.2 | **4.9**, 8.9 |
| | c0a6fe5, starved: 13 answers failed | 63 to 82 | 52 | 1.8 | 5.0 | 5.9, 15.9 |
| Host | dd13741 | 21 | 40 | 1.0 | 4.0 | **4.7**, 5.9 |
| | 659fd43, with `poll_period_s = 0.5` and `batch_s = 1` | about 20 | 52 | 0.5 | 2.5 | 2.9, 3.4 |

## A gateway

A client met an error, probed with its next poll, and moved with the third. Now it sends the probes half a period after the error, and moves with the second: b2a41cf, "Let ask use the library's detached
process, and look for another gateway half a poll after an error". An idle client does the same, and the polls keep their beat. That rule saves one second. The rest of the gain is where a run's single kill
falls in a batch, and how fast the machine reads some 80 prompts at once.

We first meant to probe at once. But a gateway whose core is a second behind refuses every poll for a moment, and all who polled in that moment would have left it.

## A host: missed at the default rules

Of the 4.7 s, 2.8 pass before the retry can leave: a poll to hear, a poll to submit, and then [the batch that the unluckiest client can reach](gateways-hold-attempts.md). Reading the prompt again takes about 1.2 s.
So no change that keeps those periods reaches 3 s. Only the last option was run.

| Option | Added, by arithmetic | Why not |
|---|---|---|
| Let each retry take the first batch that it can | 4.2 s | Its batch would tell when its client polls |
| Start the committee before the boundary, and count it afterwards | 4.0 | An attempt must be counted before it starts |
| Send a sealed retry with every poll | 3.5 | It is 1.5 s stale when needed, its length dates a poll, and every poll costs a sealing |
| Have all clients poll once more after any loss | 4.0 | One volunteer could double a gateway's load |
| **Poll twice a second, with a batch every second** | 2.9, measured | It doubles the polls, took 10% more processor time for an answer, and makes [batches too small for the target](linking-at-the-peak.md) |

A federation whose load is light can set those two rules. They are not the default.
