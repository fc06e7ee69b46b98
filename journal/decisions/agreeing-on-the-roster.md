# How registries agree, and what one liar can do

**Status: holds in part.** See [the roster in four phases](the-roster-in-four-phases.md).

**The problem.** Whoever writes the roster chooses the crews. A majority's signatures mean little if honest registries sign
whatever is proposed, and no two of them ever see quite the same machines alive. These options were weighed on paper.

| Option | Why not |
|---|---|
| One proposes, and the others sign if it is close to what they see | "Close" is room to drop honest machines, or to try many draws |
| List a machine if a majority's rolls have it | A liar opens the epoch with its own roll and one other, and thins the roster to its friends |
| Randomness from the last roster's signatures | A signer can make many valid Ed25519 signatures |
| A threshold random function | No bias, but a key ceremony and more cryptography of our own |

**Chosen.** Each registry signs a roll and commits to a secret. The rolls are fixed before any secret is revealed, and the roster is a pure
function of both, which each registry computes for itself. A machine is left out only if a *majority* left it out. The ledger only
puts the steps in order, so there is no leader and no consensus of our own. A registry's last vote is on its disk and in the ledger, so losing
either one cannot make it sign twice.

Enrolments are not stored. Each carries its chain back to the charter, and a machine shows it on every link. So a wiped registry
needs only its key.

## Strikes

A strike in the roster needs the ledger, and an eviction may not wait for it. So verdicts and stall reports carry their own proof,
and any one registry passes them to the gateways.

- One judge's signature would let that judge evict anyone. Having registries replay the evidence would show them views, and two views are a
  question. So a verdict needs a second judge, of another operator, who has seen no other view of that request.
- A wiped cheater has a new key. A verdict therefore lists the operator's other machines at the time, and bars all the rest, for good. That includes
  an honest machine of that operator that later loses its disk. (It was [later eased](stranded-asks.md).)
- The first rule for benching counted every stall against both machines until one had three. On paper, a dealer that dies stalls all its hosts at once, so ordinary
  churn would bench honest hosts, and one freeze would bench a dealer. Now a stall is put down to the machine that died, or that stalled with more others, and
  stalls within 5 s are one incident.

## Why four

We began with three. Two majorities of three share only one registry, so a liar could show each honest one its own draw, sign both, and have two
rosters of one version certified. A test now does just that. Five are no better: two majorities still share only one.

| Option | Why not |
|---|---|
| Permissions for each key in the ledger | It would make the roster depend on the ledger's honesty, and an etcd leader is one machine |
| Each registry asks the others directly before it votes | It must give up on a silent one, so a partition brings the fork back |
| All three must sign | One crash stops every roster |
| **Four, of whom three sign** | Chosen. Two majorities share two, one is honest, and it signs once. One crash is still borne |

## What remains

- The last registry to reveal sees the draws first, and can choose among the majorities that it is part of or withhold: 4 draws with three registries, 5 with four, 16 with five.
- Every ledger client may write any key. One that keeps vandalising the table can stop rosters, or force a new draw every 10 s. That shows, as skipped or short epochs.
- A majority that cannot hear a machine strikes it off. So whoever can flood a majority of registries can thin the roster, as far as the charter's `min_operators`.
- Hosts of three operators, with a gateway's help, can bench a machine for an hour. Two judges can evict one, and [reinstatement](founding-apart.md#reinstating) came later.
