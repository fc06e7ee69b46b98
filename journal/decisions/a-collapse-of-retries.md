# A collapse of retries

**Status: holds in part.** See [admission by the committee](admission-by-the-committee.md).

**The problem.** With 400 stand-ins in four processes, 40 asks a second and two gateways, [one gateway was killed](half-a-gateway.md#a-gateway-killed-under-load).
Only 331 of 3,800 asks finished, and the network never recovered.

## The loop

We played the same asks and faults again. At each tick the desk counted its requests and the age of each lease, and each process of stand-ins timed its own loop.

| Seconds after the kill | The slowest loop was late by | Running | Leases 3 s old | Members lost so far |
|---|---|---|---|---|
| 1 | 0.3 s | 1,007 | 0 | 4 |
| 7: all takeovers have left, within two ticks | 0.2 s | 2,168 | 0 | 4 |
| 14 | 1.5 to 2 s | 559 | 70 | 1,829 |
| 20: all have been started again | 1 s | 2,656 | 0 | 3,419 |
| 34 | 2.2 s | 197 | 31 | 9,788 |

A crew has four members, so one late process in four takes the crew from most answers. They all start again together, and that makes the next process late.

Two things surprised us:

- **A loop that was 1.5 s late sent leases that were over 3 s apart.** A volunteer's clock stands still while it is starved, so that it blames nobody for its own delay.
  But its leases and pings fell due by that same clock. The busier it was, the less often it said that it lived.
- **It needs no dead gateway.** Twice, on a busier machine, it began some 15 s before the kill. All pairs had slowed, hundreds of answers were moved
  to save their deadlines, and those moves were the surge.

## The cure

| | Why | Commit |
|---|---|---|
| Leases and pings fall due by the real time | Others' clocks do not stand still | 806e6d6 |
| **Places.** At most one retry for each pair, or 64, is between its tick and its first token | Slow volunteers then get fewer starts | fa95aae |
| The places are halved while many leases come late | With a fixed number, the test's volunteers were stalled again as soon as they caught up, and collapsed all the same | the same |
| While retries wait, newcomers are refused and no answer is moved | Accepted work comes first | the same |
| **Patience.** When many are late together, a volunteer has 8 s and not 3 | One that is really cut off is reported by its crew in 3 s anyway | the same |
| Where the median pair is slow too, moves for the deadline are rationed | They only add load | the same |
| A request's candidates are drawn once | The desk redrew 16 at each beat | 568ae65 |

Retries wait at the tick, with their question already sealed. So a client sends nothing different, and the order is the tick's own shuffle.
The protocol (`docs/architecture.md` at 6005435) has the rules.

## Before and after

The same 3,800 asks and faults, on 12 cores of a shared Xeon, in the order of the runs. The other load on it varied, and was heaviest in the second.

| | Finished | Failed | Refused | Retries | Finish, p50 and p99 |
|---|---|---|---|---|---|
| Before: the first run, b263da2 | 331 | 3,411 | 58 | 16,196 | |
| Before, fe82e09 | 0 | 3,521 | 279 | 16,860 | |
| After, but answers were still moved while retries waited, and only some newcomers refused | 3,448 | **0** | 352 | 1,439 | 58 s, 81 s |
| After, with the changes of fa95aae | 3,280 | **0** | 520 | 1,212 | 58 s, 79 s |
| Before, 2a68e46 | 503 | 3,172 | 125 | 15,540 | |
| After, and with stand-ins at the pace of 11 exchanges: 42 s an answer, not 48 | 3,296 | **0** | 504 | 967 | 48 s, 66 s |

No answer was wrong, dropped or charged twice. Members were lost 17,907 times at the survivor in the last run before, and 4 times with fa95aae, all of those before the kill.
Its desk took 26 s of processor time in that run, against 90. The price is about 13 s of refusals, and a first token at 18 s for the unluckiest 1%.

We did not run the parts singly. `tests/gateway/test_surge.py` has 400 takeovers on one made-up processor, and fails without the places, their halving, or the patience.

## What it gave an attacker

An independent review staged three attacks on the cure, with the real cores on a made-up clock. All worked, and each is now a test in that file.

| Attack | Before | Now |
|---|---|---|
| 160 clients doubt every crew, and so fill the places | 4 of 6 newcomers were refused | None. Such a request takes no place |
| 80 clients decline all crews but a friend's. It makes no token, and drops its link before it is blamed | 6 of 6 were refused, with a tenth of the hosts' seats taken and no token charged | None, in the same way |
| Five volunteers stay late, so that a friend that was late once is never moved for its pace | Its answer failed at the deadline | It is spared for 18 s at most, and the answer finishes |

The runs above were made before these changes. [The threat model](../../docs/SECURITY.md#open-attacks-the-most-harmful-first) has what is left.

## What it does not cure

On 6 cores, the same workload has about two thirds of the processor time that it needs, for volunteers, gateways and clients alike.

| | Finished | Failed | Of those, charged | Refused | Retries |
|---|---|---|---|---|---|
| Before, fe82e09 | 0 | 1,985 | 361 | 1,815 | 7,394 |
| After | 52 | 1,488 | 31 | 2,260 | 1,975 |

The loop is gone: the survivor lost a member 3 times, and not 9,230. But the answers that had been accepted while all was well now ran too slowly, and nearly all missed their deadline together.
The starved clients ended 38 of them later than the 90 s that are promised.
A gateway never gives up some accepted answers to save the others. It would have to, to do better here.

## Set aside, on paper

| | Why not |
|---|---|
| The soonest deadline first | An older answer has as much less to do, so all have about the same time to spare. And a retry's tick would then show when it was asked |
| Refusing newcomers whenever many are late | A few volunteers could then shut a gateway, by holding back their leases |
| Resuming TLS sessions | A resumed session skips the proof of the key. And a retry's dealers are drawn afresh, so they have seldom met its hosts |
| Keeping links for longer | For that same reason, few would be used again |

## Wrong guesses

- That a newcomer can be told by its ask. One that tried the dead gateway first says that it is resumed, and so passed the refusal. Only the ledger knows.
- That patience is free. A crew that had been waited for then seemed slow, and was moved. Or it would have seemed stalled, and been shunned for an epoch. It is now spared both.
