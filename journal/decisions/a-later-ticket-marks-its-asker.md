# A later ticket marks its asker

**Status: holds.**

## The problem

A token's first ticket leaves in a batch, among others. A later one, for a next part or for a retry, leaves only after its client has polled
two or three times more. A relay can hold those polls up. A host or a ledger replica then sees whose ticket came a batch late.

The attacker had no clue for that, so it got one, `ticket`: it works out the batch that each client's polls would have met, and compares.

## What it found

Real clients and gateways on a simulated clock, 30 asks a second at three gateways, seed 0. Guessing within a batch links about 6.7%, and the best of the attacker's many
ways scores about a point above that by luck. The relay holds each client's polls for 1.6 s in every 6. Intervals are at 95%.

| Askers | Linked |
|---|---|
| 820 with one part, at 0.4.0 | 7.0% (5.4 to 8.9) |
| The same with tickets | 7.6% (5.9 to 9.6) |
| 820 with two parts, and relays that only watch | 7.6% (5.9 to 9.6) |
| The same, and relays that hold polls | **16.2%** (13.9 to 18.9) |
| The same, once the gateway holds each next part until 15 s after the last | 7.9% (6.3 to 10.0) |
| 231 with two parts among seven times as many with one, whose sessions go on only for the second part | **22.1%** (17.2 to 27.9) |
| The same, with sessions that outlast every part | 7.8% (5.0 to 12.0) |
| 819 whose pairs are each struck every 30 s, at 0.4.0 | **13.6%** (11.4 to 16.1) |
| The same with tickets | **14.3%** (12.1 to 16.9) |

## What was done

- **Parts.** Making no offer until a batch that every client can reach was enough against a relay that watches, and not against one that delays.
  The gateway now offers at once, and holds the ticket. Fifteen seconds are three polls, each held for the 4 s that a client bears. It costs about 12 s between parts.
- **Sessions.** The agent's and the page's end at times that no part can move.
- **Retries stay open** (N-link-1). The same hold would take 15 s of an answer's 90 for each retry. The weakness is as old as retries: by its other clues the attacker linked 8.8% of the same askers at 0.4.0, and so had missed it.

## Wrong turns

- The first run linked 16.8% of long answers with no delay at all. The stand-in committees gave the gateway their tokens only when the client polled,
  so a part seemed to end at a poll. They now end on time.
- The model of a held poll had the client's next poll wait for its reply, which no client does. That understated every delay, and 0.4.0 was measured again without it.
