# Overload at the front

**Status: holds in part.** See [cheaper polls, fewer blocks, and a door that follows spare time](cheaper-polls.md).

**The problem.** A gateway's admission asked whether the volunteers had time, and never whether the gateway had. A relay closed each connection that it refused, and each return cost a handshake.

**The method** is `bench gateway` and `bench front`, once each, on a machine whose load was between 40 and 140 for 32 cores. One load differs by a fifth between runs, and by half in the worst minutes. Old and new did not take three turns. [A later entry](cheaper-polls.md) goes on from here.

## A gateway pays for newcomers with idle time

With 60% of its core stolen, old and new side by side:

| Offered a second | 60 | 120 | 300 | Then 25 |
|---|---|---|---|---|
| Finished, before | 42 | 32 | 2 | |
| Failed, before | 4 | 17 | 12 | 19 |
| Polls unanswered, before | 64% | 86% | 99.7% | 9% |
| Finished | 57 | 54 | 59 | all |
| Failed | 0 | 0 | 0 | 0 |
| Polls unanswered | 14% | 6% | 10% | 0 |

An earlier run, offered 1,000 on a core that it shared, failed one a second.

- **Not a threshold on the queue.** Most of an answer's cost comes after its offer, so by the time that polls queue, too many are in. 93834844 found that, and metered by processor time, which a starved core never fills.
- **Idle time is what the naps add up to,** so the main process now works in bursts too. At first a nap's oversleeping counted as work, and a starved gateway refused with a third of its share unused.
- **A wrong guess: that an offer is a tenth of an answer.** It is nearer a quarter. Priced at four times its time, with 0.25 s saved, gateways on many machines refused 35% of asks at 57% of a core, and most of each burst. It is now once, with 0.5 s. That has not run on many machines.
- The search of all pairs in `check_committee` was 6% of the profile, and reckoning the same needs again 3%. Both are gone, and neither was timed alone. The rest is flat: 5 to 6 ms for an answer, and 7 to 13% of a core for 2,500 idle volunteers.

**Not built: a main process in shards.** One carries 120 to 140 a second here. Eight carry 1,000, each with over 130 in a batch, which linking needs.

## A relay slows all its sessions down

A refusal costs half of a poll, so at five times the load refusals alone cannot leave 90%. The wait must come with the polls that are served too.

| How the wait is found | Result |
|---|---|
| One virtual queue, as long as the backlog | On paper it swung, and served 66% at twice the load |
| **Each caller is booked into the first second with room** | On paper 95%, at twice and at five times |
| Holding requests until their turn | Not built: a client could not tell a slow relay from a dead one |

What the real runs added, each at 60% stolen:

| Fault | Mend | Gain |
|---|---|---|
| A burst's waits were counted at its end, and then cut off as a pause | The clock runs with the time of day | A worker's refusals at twice the load fell from 1,900 a second to 45 to 240 |
| A starved core's speed varies, so booked polls were refused | A paced caller may queue for longer | A relay's refusals fell from 860 a second to 60 |
| Beyond six times the load, all the time went on refusing callers that it kept | One that no second has room for loses its connection | Not timed alone |
| Then handshakes took all the time, and 160 polls a second were served | The door follows the rate of polls | 1,500 to 2,160 |
| OpenSSL 3.0 preferred P-384 here | X25519 | Not timed alone |

Before, a starved relay to which 2,500 came at once **served nobody, for three minutes:** each caller gave up before its handshake ended. With a whole core it served 426 of 4,000. A worker, in plain HTTP, did as well before as now, but refused 12,500 a second where it now refuses 500.

**The relay still misses 90%.** It serves 83% on average at six times its capacity, since handshakes are let take a sixth. A narrower door would meet the goal, and keep people out for longer.

**Linking.** A relay that slows one client can let its polls into chosen batches, as it could by delaying them. So a session leaves such a relay, once each, as it leaves a slow one. A skipped poll keeps its drift. On the page the courier's thread obeys, or a relay could see when the page is busy.

Batches to a gateway now leave every 50 ms and hold 64, where they had 25 ms and 32. The noise hid any gain.

## An issuer takes what it can sign in time

It signs all draws in turns, and let 4,096 tokens be under way. Starved, and offered 6,000 a second, it served 5, since every draw was late. It now takes what its latest signatures would finish in 1.5 s, and served 294 on a machine as crowded.

## Idle askers: not halved

A poll's bytes are set by the question, which must fit two of them, and a retry's draws, which must fit one. Its time is spread thin: in a relay, half is the interpreter and a fifth the kernel. So only fewer polls halve the cost.

| Option | Gain | Cost | Chosen |
|---|---|---|---|
| On a busy day the agent stays 15 minutes, and not an hour | 1,800 polls for 4,500 | A later question waits again. `days agent agent-short-stay --seed 3000 --runs 2` links 5.2% and 5.1% of all, and 4.2% and 4.3% of `ask`'s | Built, and taken out: [a gateway could bring it about on a quiet day](../runs/a-test-of-the-faster-servers.md), which links more. Its first form also took any small, full network for a busy one |
| A poll every 2 s | Half of everything | By arithmetic 2 s more for a first token, and for each death. At a tenth of the peak, `study` linked 7.3% against 8.1% of 2,257, but left 18 unanswered, which we did not trace | No |
| Requests of 1,280 bytes | A quarter of the bytes | By arithmetic two more polls, for a question and for a retry | No |
| One signature for all of a token's polls | 84 µs of each signed poll | Whoever took a gateway's key could poll as the asker | No |

The page's sessions are as they were, and the 45,000 of the peak are those.

## Passing over slow pairs, which is off

[At full size](../runs/where-the-time-goes.md) nearly all of the slowest answers had a starved host. With `pass_over_slow_pairs`, a newcomer skips a pair that is among the slowest tenth and promises 1.3 times the median. One run each of `tests.gateway.tail_study`, with a tenth colluding:

| Scenario | p99, off and on | Read, as a multiple of first committees, off and on |
|---|---|---|
| `six-exchanges`, fitted by eye to that run | 45 s, 38 s | 1.01, **1.10** |
| `colluders`, at the pace of 0.2.0 | 61 s, 60 s | 1.00, 1.02 |

We landed it as the default, and an independent review objected: colluders never own to being slow, so any rule that avoids the slow favours them. No default may do that.

**Not done:** K-32, and admission's refusals beside idle processors.
