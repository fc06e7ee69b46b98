# Admission by the committee

**Status: holds in part.** See [admitting once](admitting-once.md).

**The problem.** A gateway guessed one pace for the whole network, and derived [one limit](one-limit.md) from it. That took 446 lines and 25 constants, and failed in four ways.

| Fault | Cause |
|---|---|
| `bench federation` refused 15% with processor to spare, and 45% on a crowded machine | All of a token's time beyond its round trips was taken for queueing, which must grow with the load. Stand-ins have a fixed pace. In a rehearsal with no limit on processor time, 20 ms apart, a fixed 0.14 s a token had none of 180 refused, 0.16 s had 3, and 0.19 s had 61 |
| Two slow dealers closed a quiet gateway | A gateway sees only a whole committee's pace, and a client can name a dealer beside any pair |
| Members declined admitted retries, at a ticket each | The gateway reckoned their spare seats from the roster's capacity, which is for `tiny`. Under a dearer model there are fewer |
| 25 answers of one outside check were set aside, and failed | A slow spell was taken to last, and the retries were refused as busy |

**Who can measure.** To a gateway, two slow answers with different dealers look the same as one slow pair, so no rule of its own can be safe. A host can tell: an exchange with its partner never waits for a dealer.
So each host times those, and advertises a promise. The gateway takes the slower of the two, so one honest host protects the asker. [The rule](../../docs/protocol/polls.md#admission) remembers nothing.

## What was tried

These are rehearsals: real gateways, clients and meters, with stand-ins that share one processor and are offered 1.2 times what it can do.

| The meter, and the rule for moves | Failed of about 240, with a quarter of the processor left |
|---|---|
| A memory of 5 s | 58. A mean over exchanges weighs the fast past most, so it took 13 s to notice |
| 2 s | 5 |
| 2 s, a recovery believed slowly, and no move while a prompt may still be in work | 0 |
| The old rule | 0 |

The memory is now 1.5 s, and a recovery is believed over 15 s. With 30 s, a network that had been starved still refused a burst a minute later.

- **Setting aside is gone, and that costs something.** With a tenth left for good, 56 of those under way fail, where 39 did. Nobody who asks later fails. If the processor comes back after 30 s, none fails. We kept the case that the outside check met.
- **Moves on a broken promise** went round all three committees until the tickets ran low, when every host lied. Now an answer that has tried all three can only go back to one that it has seen to be faster.
- **Promises that were all a quarter too good** had answers of 400 tokens move twice for nothing, and 27% then missed their deadline. Now an answer that is in time moves only if it can afford to gain nothing.
- **Not built: asking the members before the write.** It costs a round trip or a batch, and a member that always said no would let one token hold three others' seats for ever.

## What remains

- Two gateways that fill one machine's last spare seats within the same second can still overdraw it, and so can a mass of retries under an earlier, dearer model. To keep seats for each gateway would strand most of them, and slow a failover.
- A host takes all delay beyond its best round trip to grow with its load. Real hosts that were stopped for 20 ms in every 40 had none of 100 answers fail, but fell to 0.3 answers a second, where half of the undisturbed 3.1 might be hoped for. The likely cause is that each pair then believed it had time for only one. Jitter between homes may do the same: in a lightly loaded rehearsal 50 ms apart, not all asks were answered once each token took 50 ms more than its round trips explain.
- A dealer promises only seats. A slow one costs its questions a move.
- A host can have a long answer that drew it split into parts, by promising little.
- [N-pace-4](../bugs/bug-n-pace-4-one-machine-in-all-three.md) is not admission's to mend: only the gateway knows that it has lost the machine, and its word must not choose a committee.
