# A third review of the tests

**Status: superseded.** It is of code from before 0.7.0.

The gateway, the ledger's accounts, both clients, disputes and the engine were rewritten after 07cc82e, and their tests with them.
An independent review compared every checker, and the fault, load and anonymity tests, with what they had been. Where the promise was
the same, it put the old limit or workload back, and ran the test.

## Two faults in the system

**A refused question could be charged.** The test of polls replayed to a gateway that had forgotten them was deleted. Restored, it failed:
a gateway remembers its refusals only in memory, so after a restart a relay's copy of a refused submit was accepted, for as long as the
members' nonces lasted. Now a submit names the gateway's `run` for as long as a refusal would be free. Remembering who had been made
an offer would not do, since the relay can replay the ask too.

**Each new epoch reunited a cheater with its victim, for a moment.** An epoch's first version separated nobody, and was amended up to a
second later. A client sealed its question for the two in 3 of 365 schedules with cheaters, 32 to 50 s after the lie. The suite's 200 seeds
have none of those. We built two cures. One withheld a first version whose amendment was already due. The other, which we kept, puts the
separations into the first version itself (9dc7f06, "Begin each epoch with the separations still in force, and record how soon cheaters are suspended").

## The checkers

`gaps.py` is gone. Two of its excuses, a second liar in the attempt and the loss of the registries, are now conditions of the promise,
and each had grown wider. We planted seven faults in histories, and the checker missed all seven. It now names the first six.

| Planted | Why it passed |
|---|---|
| An eviction 30.1 s after the lie, not counting 1 s without registries | Any outage started the 30 s again. Now it only stops the clock |
| Two liars that never sign go on working together | Each excused the other. Now only a lie that cost its teller excuses another |
| A liar lies twice in one attempt | Its second lie excused its first |
| A member that only gave work up is evicted | The simulation had begun to count that as a corruption |
| A fourth committee, of the same machines in other seats | Committees were compared as sets. The outside check did so too, and allowed a second opinion six |
| A token is sold a greater length than was asked for | The record's own length was believed |
| A member that only gives work up keeps its partner | **It still passes**: see below |

We also planted seven bugs in the running simulation, and each was caught: nobody is separated (in 3 of 65 schedules), removals are ignored
(14 of 65), a charged request is called refused (6 of 46), a refusal has no hint (12 of 46), and, in all 46, a longer answer is sold,
a stranger is paid, or the spare is doubled.

One rule became more lenient. A client that changes its gateway seals for an earlier committee without any offer, and that had counted as work
given to a cheater. It now counts only if output or a lie shows that it ran.

After these changes, one of 447 new schedules with cheaters failed: in seed 2469 nobody noticed an unsigned lie, and its teller kept its partner.
A second ask on the same token seems to have replaced the attempt first. That has since become a stated condition of the promise.

## Restored

| Test | It had been eased by |
|---|---|
| The bound on linked pairs | taking it from the run's own draw, so that a lopsided draw raised it. It now comes from fair dice |
| Batching adds at most 2 s | timing only from the poll that carries the question. The old measure is back beside it, for all whom no committee turned down |
| Friends that are late on purpose | striking the friends off first, which removed the attack |
| Clients cannot shut newcomers out | asking only that the newcomers be accepted, and a second more for its twin |
| A retry finds a seat | 2.5 s for 1.25 |
| Most pairs are too slow; volunteers stall together | dropping that any work moves, and that nobody is shut out |
| Old replies repeat no token | dropping the count of committees |
| One token at two gateways | allowing the loser 149 output tokens, where the spare is 128 |
| All of an ask's pairs are gone; its roster is old; its job is enormous | deletion |

The test of random faults had gained registries that removed machines for good, and so failed 5 times in 450 by chance. They now remove only those still
asleep at the end. It answered at least 13 of 25 in 450 runs, as the old gateway did in 240. Its limit and its faults are unchanged.

The two tests that were eased before the rewrite are as they had been: no batch of thin cover is empty, and two cores run two networks at once.

## Weaker, and staying so

- **A pair is easier to name.** At 30 questions a second on 20 pairs the attacker names the pair of 18 to 19% of askers, where the old test's bound was 10%.
  Gateways no longer spread a batch, since [nobody chooses](../decisions/nobody-chooses.md). Naming the busiest pair gets 18% with no clue at all.
  The request is named for 6 to 8%, and guessing gets 7%.
- **Batching itself took at most 1.52 s**, but 2 of 30 lone askers started 2.2 and 2.3 s after their second poll. Each had been turned down by a committee,
  which costs a poll or two. The ledger's write also comes between the boundary and the start. The test assumes 10 ms for it, and the gateway's gauge leaves it out.
- **Three committees survive less than sixteen.** Without registries, the test of random faults fell to 9 and 10 answers of 25. A dead gateway's 400 askers need 60 seats
  at each volunteer, and not 40, since chance spreads them unevenly.
- **A member that only gives work up** is not held to 30 s by a trial. A stall separates a couple only for its epoch, on purpose. `gateway/test_failover.py` holds the circuit breaker.
- **A frozen member is reported by its neighbour**, and the gateway's test now plays that report by hand. A committee that is cut off whole may cost 13 s.
- **Without a ledger**, a newcomer is refused after 25 s and not at once, and accepted answers wait.
- **The hosts' link carries 6.3 MB at most**, for 6, while the limit on all links fell from 68.6 MB to 23.5.
- **`test_dealers_clock.py` cannot fail on a leak** at the suite's usual size. `net/test_metronome.py` and `mpc/test_constant_time.py` can.

## The review's own changes, reviewed

Another independent review narrowed four excuses. Each has a planted history in `lab/test_checker.py`.

| Excused | Before | Now |
|---|---|---|
| A lie, when its asker races its own token | at any time in the attempt, even if the rival never ran | only if the ledger put the rival in its place within 3 s of the lie |
| No pay, when the gateway stops | any later stop | a stop within the padding's time and 10 s. An outage of the ledger, the gateway or a member starts that again |
| No pay, when the token is used again | if anything was sealed | only if the ledger counted it |
| A question sealed again without an offer | unless output or a lie showed that it ran | nor if the ledger counted it |

The first is needed. In seed 2469, at b0233f3, the ledger counted the rival 0.5 s after the lie, and no member had seen anything wrong. A lie that nobody detects starts no clock.
All of 346 schedules with races among cheaters or with lost gateways pass, and so do 250 with a token used again.

The test that `ask -` polls while its question is typed had been replaced by one of a private function. It runs the command again, and fails if that does not poll.

Three excuses are still wider than their promises. The outside check allows a gateway's stop a flat 40 s. In the simulation, a meddling gateway or a client's false doubt excuses
any lie within 3 s, in whichever attempt. A fault of one ledger replica counts as an outage. Also, most tests of cover now set a floor of 12: at the default of 0.25, most batches hold no cover.
