# A dealer's line

**Status: holds in part.** See [one pacer, and a measured line](one-pacer.md).

## The problem

[120 answers a second](../runs/the-target.md#120-a-second-held) used a third of each volunteer's 100 Mbit/s. The target uses three quarters, and no run had
held volunteers to their lines at that load. So we ran a twenty-fifth of it: 100 volunteers at their default limits, 12 questions a second, on 8 machines at 20 ms.

The p99 finish was 55 s, but **the first token's was 10.3 s, and 2.4% were refused.** The machines were under half busy, so we looked at the lines.
These are answers that needed no retry, by how many requests the busier of their two dealers had:

| Requests | Answers | First token: median, p99 |
|---|---|---|
| 11 | 347 | 4.2 s, 5.3 s |
| 12 | 464 | 4.2 s, 6.3 s |
| 13 | 611 | 4.3 s, 8.2 s |
| 14 | 593 | 5.2 s, 10.3 s |
| 15 | 470 | 6.2 s, 11.3 s |
| 16 | 220 | 6.3 s, 12.1 s |

A dealer offered a seat for each 6 Mbit/s, which dates from answers of 48 s. With 11 exchanges, a good pair takes its tape at 7. So 16 requests
overfill the line, and a newcomer's prompt needs several chunks before its first token.

The refusals were another matter. All came within six seconds, just after three evictions in 13 s. The run's spares had run out, so that only 91 volunteers were serving,
or fewer. We think that the moved answers [filled the places for retries](a-collapse-of-retries.md), but the gateway does not log why it refuses.

## Options

Fewer seats mean more refusals. These are from a small model, not from a run: the same arrivals, 16 candidates with random dealers, and 42.5 s for each answer.

| Seats at 100 Mbit/s | Refused with 100 volunteers | With 91 | With 88 |
|---|---|---|---|
| 16, as it was | 0 | 0 | 0 |
| **14** | 0 | 0.07% | 0.4% |
| 13 | 0.01% | 1.4% | 2.5% |
| 12 | 1.2% | 5.3% | 7.5% |

We took 14, the fewest that stay under 1% there. A home of 18 Mbit/s keeps its three seats, since those are [its limit](ordinary-homes.md), and its line has room.
We did not have the gateway prefer a dealer with room to spare: colluders would draw work by claiming it.

**That has not been run again on many machines.** On one machine, 24 volunteers behind simulated lines were short of processor time, and took 67 s an answer
with 16 seats and 69 s with 13, so the line was never their limit.

## What it says of the target

At 73 MB an answer, with retries and cover, 300 a second take 70 of each volunteer's 93 usable Mbit/s. That leaves little room for bursts, or for machines that are
evicted faster than they are replaced. The 6 MB that [11 exchanges](eleven-exchanges.md) cost are felt here.

**A wrong guess.** We took bytes to be a solved problem, since they were under their budget. Every earlier run on many machines had given volunteers seats by hand, which also lifts their limits.
