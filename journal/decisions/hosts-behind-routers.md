# Seats for hosts behind routers

**Status: holds in part.** See [homes that host without showing where they are](private-addresses.md).

This is the record of work that was released only in 0.7.0. [What changed on the way](private-addresses.md) has an entry of its own.

Only a volunteer that could be dialled could host, and colluders all can. With a fifth of the honest machines reachable, 3% of machines read 2.0% of questions, where 0.43% was published. The goal was 0.6%.

A pair needs one open host, or two punchable ones. A colluder can pass for any class, and its friends for others. So the question was whom to pair with whom.

## The options

The figures for the first four are by hand, for 3% colluding. Only the last was built.

| Draw | A fifth open, 70% of the rest punchable | Its worst case |
|---|---|---|
| Closed machines never host | 0.60% | With half closed, half of the seats are lost, and 1.0% is read |
| Pair at random, drop what cannot link, and pair the punchable again | 0.57% | Where no honest machine is punchable, colluders who pass for that meet in the second round: 1.8% |
| Closed with open first, then the rest | 0.51% | With half open and half closed, those colluders are all that is left: 3% |
| The same, but closed machines take at most a third of the others | 0.51% | Where all are punchable, colluders split into open and closed, and get each other: 3% |
| **Bound the chance of every couple** | **0.52%** | See below |

We first saw only the third row's trap. The fourth showed that a rule about one class moves the trap to another. What colluders need is a high chance that two given machines are paired. So the draw bounds that: twice its usual value within the punchable class, and four times across classes, since at most half of a coalition's couples span two.
Whatever the mix and the claim, colluders then have at most about 2.4 times as many pairs to themselves as among equals. What remains is their share of the seats, which rises when honest machines get none.

## Measured

The share read by 3% of 2,500, on the real draw, over ten epochs. Two letters mean that they split evenly.

| Honest machines | Pairs, of 1,250 | O | P | C | OP | OC | PC | OPC |
|---|---|---|---|---|---|---|---|---|
| 20% open, 56% punchable | 1,220 | 0.34% | **0.52%** | 0.28% | 0.41% | 0.51% | 0.37% | 0.42% |
| 50% open, none punchable | 1,250 | 0.35% | 0.28% | 0.34% | 0.38% | **0.43%** | 0.17% | 0.30% |
| 20% open, none punchable | 560 | **0.78%** | 0.40% | 0.22% | 0.43% | 0.66% | 0.11% | 0.44% |

`odds` tries only those seven splits. With every machine open, two whole groups read 2.47% in 100 epochs, both before and after this change.

## What it costs

- **Two whole groups read 2.8% with a fifth reachable, where 2.6% was published.** That figure had them open. Now they choose their classes.
- **Among four groups, hidden machines still do not host** if open ones can. We had assumed that hiding never pays while all honest machines are open. But it spreads colluders over more pairs, and two of four groups then read 91% in place of 78%. By hand, two of five gain about four points, and two of six nothing. Two of ten read 40% in place of 39%, which is within the noise.
- A forwarder that colludes can force a retry, and so a new committee. `odds` counts that as forcing retries: 0.58% with a fifth reachable.
- Closed hosts do not count towards the floor on hosts' groups. With them, two groups that had flooded every other open machine away would have passed it.

## Forwarders

A forwarder belongs to a host, and not to a committee, since one link carries all that a dealer sends that host. So the committee avoids the forwarder's group. Two spares are listed, which spares clients a second draw that both languages would have to agree on.

A forwarder may be of a judge's group. It sees when a dealer's messages pass, which that dealer and that host see too. With any one view, it thus knows no more than a member does.

By the count of dealers that cannot reach each host, a forwarder carries a quarter of one host's stream on average when half are open, 1.4 with a fifth, and would carry six with a twentieth. Hence the limit of two.

## The floor of working pairs

[Fuller pairs](fuller-pairs.md) let half of the pairs idle. That leaves the mean alone, but widens the spread between draws, and a lying registry picks the best of five. On real draws of the pairs, with the dealers by formula:

| | Mean | Its pick, with half at work | With all |
|---|---|---|---|
| 4 of 120 | 0.41% | 0.86% | 0.68% |
| 15 of 500 | 0.41% | 0.72% | 0.60% |

Choosing the half by keys would let colluders grind theirs into one half, and any earlier randomness can be picked too. So that work had 250 pairs always work, as in 0.4.0. Under 1,000 volunteers, that gives up some or all of a saving at low load, which was 6% in one run. It has nothing to do with routers, and was not brought over.
