# Liars in every role

**Status: superseded.** It is of code from before 0.7.0.

[The last outside check](checking-the-meter-from-outside.md) failed, and only volunteers had lied in it. The meter, the founding commands, the token keys and the
configuration have all changed since. So an independent review listed the promises again, extended the schedule, and attacked the new code.

## The schedule

The earlier run's driver had not been kept. It is now `tools/fault_run.py`, with the times in `tools/fault_schedule.py`. Every run below had 16 virtual machines with 41 cores in all, a 10 ms round trip
and 49 volunteers. Clients asked 8 questions a second, and 48 in the overload. Processors differ by up to a factor of two between such machines.

| From, s | Act |
|---|---|
| 0 | The earlier schedule: every role is killed, frozen, wiped, rewound and cut off, among cheaters, thieves and overload. Then everything loses power |
| 330 | Clocks are set 10 or 60 minutes wrong, and five disks are filled |
| 430 | A judge, a registry, an issuer and a mirror lie at once. One volunteer lies only when that judge would hear the case |
| 510 | The groups amend the configuration, while every node is restarted in turn |
| 650 | A relay and each gateway lie, and then every volunteer is starved |

No accepted request may fail if it was sent from 25 to 235 s, from 315 to 330 s, or from 430 to 630 s. Thieves and second opinions are excepted. The lies are in `blindpair_lab/cheating/liars.py`.

## What changed in the checker

[The debit is now the pay](../decisions/the-debit-is-the-pay.md), so the rules on accounts were rewritten. The recorder notes how much a client read from each attempt. A committee must be paid for at least that, and for no more than it was asked for.
An entry may shrink only once, as it is settled. The ledger now keeps every attempt, so the rule that guessed at attempts hidden between two readings is gone.

An answer may now end early, so a whole one must equal the reference, where before it had to be a prefix of the right length. An amendment must be in force within an epoch, and later questions must get its model.
Epochs must be punctual while only one registry is at fault, and a mirror that lies must be evicted. Each rule has a planted fault in `tests/tools/test_outside_check.py`.

## The runs

| Code | Asks | Answered | Hung up | Refused | Failed | The checker named |
|---|---|---|---|---|---|---|
| 29d5fb2 | 6,589 | 4,904 | 244 | 1,170 | 271 | **15 failures** of 3,038 accepted asks in those spans, and 48 short payouts |
| 47757b2 | 6,590 | 5,232 | 255 | 942 | 161 | nothing |
| 9470e52 | 6,587 | 4,534 | 225 | 1,658 | 170 | **5 failures** of 2,746 |
| 351cea6 | 6,588 | 4,395 | 221 | 1,806 | 166 | **5 failures** of 2,647, and 2 tries that needed a second credit token |

The first run had the old meter, and no amendments. The second had two rotations of the token key, and amendments of a rule and of the page. The last two also changed the model to `dictionary`, and back.
**The last run did not pass.** In no run was any output wrong or out of order, any honest machine evicted, or any ask unended 86 s after its acceptance. No signing cheater had work 16 s after its first lie.

**The short payouts were the driver's fault.** The record ended 20 s after the key was retired, when the ledger had added up 4,768 of its 5,319 records. Keys are now retired earlier, and the checker says so if the sum is unfinished.
In the second run we retired them by hand, at the times that the schedule now has.

**The 15 failures were the system's.** They are what [the first cure](../decisions/a-cut-is-not-overload.md) left of the earlier 65. Each was a long answer that got almost nothing from 205 to 243 s.

| Cause | Cure |
|---|---|
| A gateway that was restored from its founding copy made a new key for Oblivious HTTP. Nobody could move to it when the other was cut off | 45e6e2c, "Make every key of a role when its group accepts, so that a copy of the folder holds them" |
| The other took its own cut for a stall of every pair, and opened all their circuits. Retries came 10 s after the cut had healed, just too late for the ledger | 659fd43, "Open no circuit for a stall when most pairs are silent" |
| TCP's backoff made a cut of 8 s outlast the volunteers' limit of 10 s, so they dropped their work after it had healed | 25c0196, "Keep a cut-off gateway's work through TCP's next retransmission", which came after the second run |
| Newcomers were admitted beside the late retries, partly by the other gateway, and slowed them | None: a gateway cannot know of another's late answers |

**The third run's 5** were sent while the ledger had no majority, and then met the death of both gateways under overload, and the power cut. The restarted gateway accepted 218 newcomers while it held their restarts back.
After 351cea6, "Refuse newcomers while restarts wait and most places for them are taken", it accepted 18. So the second run had passed narrowly.

**The last run's 5 are not cured.**

- Two took the same course, and ended 4 and 23 output tokens short. They had waited 19 and 43 s to be accepted, and a client counts its 90 s from sending.
- Three were under way when the change of model was published, and got nothing for 50 s or more. Volunteers that lend 0.4 of a core give three quarters of it to preparing the model, and output fell to about a quarter.
  We take that for the cause, with the rolling restart, but did not trace these three. In both runs nearly every newcomer was refused for those 50 s.
- The two second tries came after that change, and so started afresh. [The promises](../../docs/PROMISES.md) now state this exception. We did not teach it to the checker, having met it only as a failure.

## A change of model, in rehearsal

These ran in network namespaces on one shared machine, at 2 asks a second.

| What we saw | Cure |
|---|---|
| Every volunteer prepared the model at once, for 8.6 core-seconds. On a crowded machine all output stopped for 70 s, and the checker named 34 failures | ec378da, "Prepare a new model without stalling the answers under way, and record how amendments were designed" |
| Restarted registries put the amendment in force with no volunteer ready, and nothing was answered for about 17 s | 4d44fca, "Keep a restarted registry under the configuration in force, and prepare a new model sooner" |
| Restarted volunteers prepared slowly while off the roster, and the amendment was not in force after 90 s | 9470e52, "Prepare a pending model at full speed after a restart, when there are no answers to spare" |

The first cure made registries wait up to five minutes. The checker keeps its earlier limit of 75 s, and both later runs met it.

## The attacks

Each needs one machine, and each was run unless the table says otherwise.

| Attack | Result | Cure |
|---|---|---|
| A judge acquits its friend, who lies only before that judge | The cheater had work 124 s after its first lie | 0cfe3ba, "Ask a panel's next judge whenever no verdict comes, so that one lying judge shields no cheater". It is out in 9 s |
| An issuer offers a token key with the exponent 3, or with the factor 3, and a low identifier | The honest issuer voted for both, and then 20 of 20 draws failed. That would have lasted for the key's 30 days | 4713685, "Have each supervisor follow the amendments from the genesis, and refuse token keys of unsound shape". Both are refused |
| A registry pads the chain of amendments, which nobody signs as a whole | Nodes kept the padded copy, and the roster outgrew its 4 MiB. Stripping the chain instead made a relay useless to older clients | 5ab5685, "Let groups join and leave by amendment, keep a chain canonical, and upgrade a network under load". Four ways of padding are refused |
| A relay gives one address the previous epoch's roster, which is honoured for 180 s more | The 3 clients of 12 that drew it sealed the old number into their manifests. With any reader, the relay names that asker exactly | 340f970, "Have a client that starts afresh hear two relays, so that one cannot mark it with an old epoch" |
| A client reads its answer from an accomplice among its hosts, fetches nothing, and submits again | By reading only: eight answers for one credit token, and no pay for the honest members | **None.** Nobody can tell it from a client that was cut off, so the promise now states the condition |

We also read the end token and the change of model for a leak or a way to frame a host, and found none. A judge replays with the model of the manifest's epoch, and members refuse any other.

## What this does not show

The recorder sees no traffic, and drives only the Python client. Roles run without the group's supervisor, so that each can be harmed alone. No ledger replica or office lied. Each row above is one run,
and the cheaters' choices are random, so a rarer failure could have been missed.
