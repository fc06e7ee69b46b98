# D9, O9: cheaters that signed nothing went on working

**Status: partly fixed.**

**Found by** an independent review of the disputes, and the outside check, at 58be72e. It was known before, at least in part.

**How it showed.** In the outside check, 5 of 6 cheaters that signed nothing got work more than 30 s after they were detected. A new key cleared a cheater's points, or ended its suspension after 181 s.
Six lying dealers had their honest victim suspended, and none of themselves.

**Cause.** Exclusion waited for a verdict, or for six points. Points went by key, and each complaint also counted against its maker.

**Fix.** Nobody can tell a lie from a false complaint of one, so [a quarrel suspends all its parties](../../docs/protocol/disputes.md#without-proof), once. A registry keeps each suspension on disk, with the machine's operator and group.
Stalls are no quarrel, and have [rules of their own](bug-x7-suspended-for-being-slow.md).

A test then failed now and then: a registry that had not yet seen an epoch ignored a complaint from it, and said that it had taken it. It now waits a second for the roster, and otherwise says no.

**Not built.** Suspending operators in place of machines, or having no limit for a group. In an independent review's simulation, either let one group suspend nearly every honest machine.

**Tests.** `bugs/disputes/test_coming_back.py`, `registry/test_suspension.py`, `registry/test_registries.py`, `lab/test_cheaters.py`.
The trials' and the simulator's checker now requires an unsigned liar to lose all work in 30 s, and fails any suspension that lacks the cause that was logged for it.

On real processes, 6 of 24 volunteers cheated, half of them without signing. The last of them was out 0.9 s after its lie, and 1.3 s with a judge and a registry dead. Three honest machines were suspended, and all 90 answers were right.

**Cost.** Honest machines are suspended. These figures are for an hour of the real draw and the real `Suspensions`, on paper, with 60 groups, 2,500 machines and registries that agree. Each is the mean of three runs, of the best attack that we tried.

| Attacker | Honest machines out | Questions read, before and after |
|---|---|---|
| One group | 14% | none |
| Two groups | 22% | 2.9%, at most 2.5% |
| A tenth of the machines, spending half of them | 30% | 4.1%, 1.5% |
| The same, spending all | 47% | 4.1%, none |
| Four groups | 37% | 12.3%, 14.3% |

One group stopped every federation of six lending groups, and none of eight or ten, in ten runs each.

The last row was a gain, and so a new bug: [N-disputes-1](bug-n-disputes-1-quarrels-raise-a-share.md). The rule for groups brought another, [N-disputes-2](bug-n-disputes-2-one-volunteer-fells-its-group.md).
A cheater also stayed in if its victim was out already, or while the ledger was down. [The last section](#a-limited-say) has the fix for those.

## What an independent review found

It found no way, by reading, for a client, a gateway, one dealer or one registry to start a quarrel among honest machines, nor for a pause, a restart or a lost link to do so. One group cannot gain a second seat, however many it puts out.
It found these, and each fix has a test that fails without it:

- **A return.** An operator that was invited for one machine listed a key, changed it, cheated, and came back under the first as its own sibling. A machine that is out now keeps its place in the invitation.
  With a larger invitation the siblings still stay, as designed.
- **Honest groups were suspended after a restart.** A registry reckoned `q` from the few machines that had rejoined, so any group with four out fell whole. It now counts the roster's machines too.
- **An escape.** A dealer whose first message was garbage lost its link, and drew no complaint.
- [A conflict that was void too easily](bug-d2-a-view-for-nothing.md).
- **The checker allowed too much:** any number of victims for one unsigned liar, and a suspension for stalls after a fault of any kind of node. It still takes `q` to be 4, and does not count a conflict's victims.

Promise 5b had gained two conditions. They are now named as this bug.

## A limited say

A quarrel was void once any possible culprit was out. So whoever was out shielded those who cheated it, which also caused [D2](bug-d2-a-view-for-nothing.md) and [N-check-6](bug-n-check-6-two-cheaters-in-one-pair.md).
Now a machine keeps [a say in two quarrels](../../docs/protocol/disputes.md#without-proof), whether it is out or not. Its group pays for each, so a group takes no more with it than before.

Registries also tell the gateways whom they hold, and a gateway acts on a majority's word. So a suspension needs no ledger.

**Tests.** `bugs/disputes/test_coming_back.py`, `registry/test_suspension.py`, and `test_a_gateway_hears_of_a_suspension_without_the_ledger` with real registries.
The checkers now count each liar's victims in each part, reckon the allowance as the registries do, and no longer excuse a ledger that is down.

On real processes under load, a quarter of the volunteers lied in every second attempt, half of them without signing. Every answer was right. The time runs from a cheater's lie until it was out and had no more work.

| Trial | Volunteers | Answers | Longest time | Honest machines suspended |
|---|---|---|---|---|
| One judge dead | 32 | 100 | 7.2 s | 5 |
| One registry lying | 32 | 100 | 8.9 s | 6 |
| On `small`, with answers of 24 tokens | 24 | 50 | 7.3 s | 6 |

An earlier run of each of the first two failed the new checker, which was mistaken both times. It did not know that a lying host's own code accuses its partner, nor that a registry dates a conflict by its last tick.

**Cost.** One machine can take five with it, where it was three.

These figures are for an hour of the real draw and the real `Suspensions`, with 60 groups, about 2,400 machines and registries that agree. Each is the mean of three runs.
The attackers cause conflicts that nobody judges, beside dealers of the largest groups, and scattered ones add a false complaint. Colluding groups make up 200 machines each in every epoch, and the twelve make up 600.

| Attacker | Honest machines out | Questions read, before and after |
|---|---|---|
| One group | 14% | none |
| Two groups | 22% | 2.4%, none |
| A tenth of the machines, spending half of them | 37% | 4.0%, 1.3% |
| The same, spending all | 56% | 4.0%, none |
| Four groups, spending a tenth of their allowance | 2% | 12.8%, 10.4% |
| The same, spending half | 23% | 12.8%, 3.6% |
| The same, spending nearly all | 37% | 12.8%, none |
| Twelve groups, spending a tenth | 19% | 73.6%, 67.1% |
| A quarter of the machines, spending a quarter of them | 44% | 22.0%, 17.0%, with 22.5% after one epoch |

Without the falling caps, the four groups that spent nearly all still read 12.1% to 13.3%. Shares near these are uncertain by about a third of a point. Twelve groups that made up only 200 machines each, and so were under their caps, went from 65.9% to 66.9%.
One group stopped ten of ten federations of six lending groups, four of ten of seven, and none of eight or ten.

**Another independent review** tried to frame, to escape and to return. It found [a gain through the caps](bug-n-disputes-1-quarrels-raise-a-share.md), [a dropped promise](bug-x7-suspended-for-being-slow.md), [a framing with a registry's help](bug-n-disputes-4-a-quarrel-at-two-registries.md), no way to return, and these:

- A complaint against a machine that was out cost no say, and kept a late verdict from freeing it. So one machine could keep any number out. Such a complaint is now a quarrel like any other.
- The registry was at fault in dating a conflict by its last tick, which gave judges less than their 20 s. It no longer does, and the checker again allows nothing for that.
- The checker took a suspension in place of an eviction after an earlier lie of any age. That lie must now be within 30 s.

The trial with a lying registry needed a patch that was not kept. It is now a scenario:

```sh
blindpair workload --rate 1.5 --seconds 60 --seed 1 --lengths 60 24 --scenario lying-registry > load.jsonl
blindpair trial load.jsonl --out out --volunteers 32
```

In one run on four overloaded cores, all 72 accepted asks were answered rightly, and 18 were refused. Four cheaters were evicted, one of them convicted twice, and four were suspended, with six honest machines. The longest time was 19.7 s.

The script for the table above was not kept either. `blindpair odds --quarrels` plays the same attacks on other groups, without one large operator, and gives these:

| Attacker | Honest machines out | Questions read, before and after |
|---|---|---|
| One group | 9% | 0.0%, 0.0% |
| Two groups | 18% | 2.4%, 0.0% |
| A tenth of the machines, spending half of them | 33% | 4.3%, 1.6% |
| The same, spending all | 55% | 4.3%, 0.0% |
| Four groups, spending half of their allowance | 19% | 12.4%, 3.5% |
| Four groups that spend nothing, and 3% who spend all | 21% | 16.1%, 13.0% |
| The same, with 40 machines a group | 21% | 3.4%, 3.0% |

**Still open.** A cheater stays in, and is only kept apart from its victim, if other cheaters have just used up that victim's say. The victim's work ends within seconds of its first quarrel, so this is a short window, and each use of it costs an accomplice.
No rule can close it. A host that ten dealers wrong at once sends what a host sends that slanders ten. A rule that puts out all ten lets each liar put out as many as it names. `test_two_cheaters_that_wrong_one_host_at_once_are_both_suspended` is the expected failure.
