# The federation at full size

**Status: superseded.** It is of code from before 0.7.0.

**The problem.** A run of the whole target takes over a thousand cores, so we could afford few, and none that failed for a
small reason. We wanted the federation's own limits first, without paying for the engine.

**The test.** 2,500 stand-ins of 900 operators, each the real volunteer around the sketch of the engine, with real registries,
ledger, issuers, gateways, relays, judges, cover and clients. They ran on virtual machines, 20 ms apart, whose speeds vary by up to a factor of two.
We first thought of the stand-ins of `bench registry`, which only pulse. They would have shown neither of the two worst faults below.
Each run was made once.

| 300 asks a second, 3 gateways | At 8c8c9a3, on 272 cores | At e315b08, on 222 |
|---|---|---|
| Volunteers killed | 104 in 150 s | 27 in 140 s |
| Finished | 41,824 of 45,000 | 42,000 of 42,000 |
| In the steady window: answers a second, and refused | 268, 10.8% | 305, none |
| First token, median and p99 | 10.2 s, 35.4 s | 3.3 s, 6.3 s |
| A gateway's desk, and its whole machine | 88%, 87% | 82%, 90% |
| Linked by the attacker | 1.36% | 0.77% (0.69 to 0.85) |

Between the two came [a cheaper desk](../decisions/a-gateway-of-many-cores.md) and the first two fixes here.

## Issuers starved each other

In the first 40 s, before the gateways fell behind, 37% of the largest group's asks waited over 3 s to set out, against 0.5% of the small groups'.
We had [already made](first-runs-on-many-machines.md) one issuer's draws share a write. But four issuers write the same balance, and one that has just
won reads again at once, so it spoils the others' every try. Now it rests for as long as three to seven tries take, and its draws gather meanwhile.
With a delay of 40 to 80 ms added to each call to a real ledger, for 10 s:

| Issuers, draws a second | Before: p99, and share over 3 s | With the rest, two runs |
|---|---|---|
| 4, 64 | 5.3 s, 13% | 1.6 s, none |
| 8, 64 | 7.8 s, 25% | 2.5 to 2.7 s, up to 0.3% |
| 4, 600 | failed, 27% | 1.6 to 1.8 s, none |

A write now takes up to 400 draws, where it took 100. On paper we set aside a balance split by issuer, which refuses a group
that still has credit, and sending a group to one issuer, since a client does not know its group.

## A reset link killed its node

Four of 104 kills took a whole process of other stand-ins with them. If a peer's last frame and its reset arrive together, uvloop
closes its watcher but keeps it, and our `close` then raised. No test had met it, and any node could have.

## The registries

We expected the draw to be their limit. It was telling everyone: each strike and each notice woke all 2,500 links. A registry took 21% of a core at rest,
and 45% with 0.9 kills a second, 59% at worst. A volunteer needs a new epoch at once, but reads strikes only to show its own state, so it is now told of them at a
pace of 500 tidings a second. Gateways and judges still hear at once. With that and fewer passes over the machines, a registry took
23 to 28% at 0.7 kills a second, in one look. In the run where four processes of stand-ins crashed, the busiest averaged 45% and peaked at 55%. All were listed 36 s after they started, with the registries near 100%.

## The roster

A client fetched all 295 kB every minute. With 30,000 clients beating, that would be 150 MB a second. It now fetches the certificate,
and the listing only in a new epoch: a fifth of the bytes. Compression saves only a third, and a difference between epochs would need a second format, for
pairs that all change. A cover node had parsed the whole roster every second.

Two fears were wrong. A volunteer parses a listing in 14 ms, once an epoch, which is one exchange's time. Sixteen candidate crews take 0.5 ms. We changed neither.

## Cover

A canary's answer takes 83 ms to compute, and a cover question about 0.15 core-seconds with its beats. The floor at three gateways is 24 a second when nobody
asks, so **one cover node cannot fill it**. The busiest of six took 86% of a core before the asks began, and 37% at the peak.

## A tenth, with real volunteers

250 volunteers, 30 asks a second of 600 + 300 tokens, 3% of cheaters replaced, on machines of 8 cores. No answer that we checked was wrong.
The runs differ in more than one thing, and were made once each, so the table shows no cause.

| | e1afde7 | 6ccce75 | 89d9a7e |
|---|---|---|---|
| Volunteers' machines, pairs, gateways | 14, 100, 1 | 17, 115, 3 | 16, 85, 3 |
| Finished | 3,600 of 3,600 | 3,900 of 3,900 | 1,379 of a sample of 1,380 |
| Finish, median and p99, of asks sent after 60 s | 55 s, 67 s | 50 s, 57 s | 56 s, 68 s |
| The p99 of all asks | 73 s | 67 s | 75 s |
| Core-seconds an answer, in nodes | 1.79 | 1.62 | about 1.44 |
| And in the volunteers' tunnels and the lab | 0.57 | 0.61 | about 0.58 |
| Megabytes an answer | 73 | 65 | about 65 |
| The most time stolen from one machine, over the window | not metered | 13% | 27% |

The last run lost four fifths of its askers' records, which we failed to copy, so its costs are scaled from the rest. A gateway was killed at its end.
In the first two, a new epoch came early in the run, and most asks of their short windows ended under a falling load.

We expected large batches to make the slowest answers. In the second run a pair's batch, from 4 to 17, explained none of an answer's time. Its machines did: answers
took 50 s on average on the best, and 61 s on one that had 11% of its time stolen. Stolen time came and went, up to 47%, and a probe of eight seconds just after a run found none. In the third run a new
epoch raised the volunteers' work by a tenth while old and new pairs overlapped, and the answers' times did not rise.

## The trial's own limits

- **Two hosts on one machine** have no delay. A forwarder would have cost what we measure. Instead a machine's volunteers are all of one group, and the draw keeps groups apart.
- **The reference** would take 2.5 core-hours for 108,000 asks. A batched one would be a second reference to trust. The volunteers' machines
  run the plain one while they wait for the start, and the judge redoes any answer that differs from its digest. It judged 42,000 asks in 23 s on five cores, with the attack.
- One rehearsal was lost because a crowd looked for the roster half a second before there was one, and gave up.
