# Working on trust: a committee starts before the write, and its output waits for the receipt

**Status: holds in part.** See [the ledger under load](the-ledger-under-load.md), [starting unread](starting-unread.md), and [pay by final counts: an attempt pays in full unless two members count less](pay-by-the-hosts-counts.md).

**The problem.** A lying gateway could run a committee and write no ticket ([K-10](../bugs/bug-k-10-a-committee-without-a-ticket.md)). And a committee started only after the write, so a write of over 0.5 s broke the promise of 2 s ([G9](../bugs/bug-g9-the-gauge-of-batching.md)). [The books](the-books.md) gave a receipt that five seats sign. This entry is about when a member asks for it.

## When to start

Only the last was built. The others were judged on paper.

| Start | For | Against |
|---|---|---|
| With the receipt | No unpaid work, and the least code | Every write still holds the start up |
| On the boundary, before the ledger has said anything | Nothing holds it up | An honest gateway would show a committee the questions of spent tokens, as from a restored wallet, and of tickets that are not open. Each such token would also get four machines to work. While the ledger is down, every start would be wasted |
| The same, but hosts get the sealed input only with the receipt | No question is shown | Hosts can do nothing without it, so only the gauge would gain |
| With the receipt, or after 0.4 s without it | No unpaid work while the ledger is quick | One more timer, and the faults of the second whenever the ledger is slow |
| **After the batch's reading** | A gateway reads each record before it writes. That takes one round trip and no disk, and shows whether the ticket is next and open | A slow reading still holds the start up, so G9 is only narrowed. Seats that differ on a reading put it in a block |

So an honest gateway shows a question only on a ticket that five seats have just called the next. Two committees can still see one ticket's question: if a gateway dies between the reading and the write, or the client signs one number for two gateways at once. The client's limit of three committees counts every one that it names, saved or not, so the published odds stand.

## What a member does

All of it is in `volunteer/trust.py`.

- **It holds back every message about the request,** and not only output. So the gateway needs no new state for reports that come before the ticket is saved.
- **It gives up after 8 s,** and says nothing unless the receipt comes later. The time that it spent is then the gateway's debt, at least 1 s for each request, of which 1% of a second is forgiven each second.
- **While the debt is 8 s or more, it keeps each envelope until its receipt comes.** Refusing would have been simpler. But anyone with a token can race a ticket at two gateways, and so put an honest one in debt. That must cost time, and never an answer.
- **It is never blamed for waiting.** To the others, a member that waits has an envelope that came late, and one that gives up has been cancelled. A gateway could always bring both about, so the registries' rules already bear them. If the receipt took over 2 s, the gateway counts no silence or giving up in that attempt against anyone. Otherwise `UNPAID` counts as quitting, or it would be a free excuse.

## Wrong guesses

- **The receipt as the books first made it let one gateway fail another's answers.** It named a committee and a length. A gateway that was once shown a token can read its record, and a reading gets a receipt too. It could then use the entry up at the committee, with a question of its own, before the honest gateway's receipt came. An entry's nonce is now a hash of its gateway, its manifest and a salt, and the member checks that. Eight bytes leave a liar collisions among its own attempts, so members still remember each entry.
- **A receipt's age was to go by the member's clock.** But volunteers' clocks need agree with nobody's, and one that was three minutes out would have refused all work. It goes by the start of the newest roster. A member forgets its entries when it restarts, so a gateway that has found a collision can use it then.
- **Members were to excuse each other,** by calling any silence before their receipt `UNPAID`. But one that starts late finds its colleagues gone, and reports that after its receipt. Only the gateway knows that it was late.
- **The first test of the debt expected nine cancelled starts in a row to end the trust.** The ninth was not trusted, so it added nothing, and the debt fell below 8 s at once. Trust comes back a request at a time.

## Costs

- A member now learns its ticket's length, which for an answer in parts is all that is still to come.
- If the ledger falls silent between the reading and the write for over 8 s, the ticket is saved for a committee that has given up, and the client uses its next.
- A gateway drops a ticket whose write failed if its client has gone, and the committee then gets a `Cancel`. That is at a boundary, and only after a failed write.
- The gateway sends the first five signatures that came. Around a change of seats, a member that has yet to get the roster with the new seat may count only four, and the attempt then fails. This has no test.
- After such a silence the gateway is also in debt, by 8 s for each request that a member had begun. Four of them cost it 40 minutes of that member's trust, and for so long the write holds those starts up again.

## What was run

All on eight cores that were shared, so no time here is a benchmark.

| | Result |
|---|---|
| A receipt | 939 bytes, and 0.44 ms of a core to check |
| A rehearsal whose writes take 0.75, 1.75 and 2.75 s, and whose readings take none | The longest wait for a start is 1.5 s. It was 2.25, 3.25 and 4.25 s |
| The simulator, seeds 1 to 60 | No broken promise in 305 attempts |
| Four of its seeds, with every write 1.5 s late | No long wait. With the early start taken out, the checker finds one |
| A real dealer's core, whose gateway never pays, for ten minutes of a made-up clock | It worked for at most 22 s |
| Five faults planted in `trust.py`, a line each | Each failed a test |
| Real processes: `tests/lab/test_main_job.py`, `tests/lab/test_port_fuzz.py`, `tests/anonymity/test_curious.py`, and the control of `tests/registry/test_escapes.py` | Pass. The first failed at first, since the lab's tap on gateways knew only saved attempts |

**Not run:** real seats that are paused or slow, a change of seats under load, the simulator's other 140 seeds, and the linking attacker's long tests. A host now sees a second message for each attempt, at the time of its batch's write, and the attacker does not use that.

**Two of the lab's checks changed.**

- The check of tickets took a dealer's start as needing a saved ticket. It now asks that of each receipt that a member takes, and of a start that its ticket was the next.
- The simulator's configuration now has seats, which changed its draws. Seed 15 then paired two hosts that each falsely called one check failed, so that neither denied it and both dealers rested. The checker meant to allow that, as two cheaters for two, but counted only the first as a cheater. It now counts both. Nobody independent has checked this.

**Two things seen on the way,** both also without this change.

- With other draws, the test of random faults in `tests/gateway/test_failover.py` fails about once in 40: an accepted ask is paused before any ticket of its is saved.
- With the planted bug `an_attempt_is_refused_after_its_ticket_has_left`, clients go on asking for over 500 simulated seconds. Its test had not ended after five minutes here, and was stopped.
