# Measuring the life cycle

**Status: holds in part.** See [checking tickets from outside](checking-tickets.md).

At 07cc82e a trial could say that every promise held while nine accepted asks in ten failed, and the simulator kept a list of five
known gaps. [The meter](the-meter.md) changed what is promised, so the checkers had to be written again too.

## Taking the processor away

| Option | Why, or why not |
|---|---|
| Busy loops | The share that they get is the scheduler's choice, and differs between machines. Not built |
| Fewer cores for the nodes | Exact, but two cores have no quarter. Not built |
| Stop every node for a share of each 40 ms | Chosen (4b42bd2, "Add a fault that takes a share of the processor, and the scenarios of overload and loss"). It needs no root |

It would also stretch any wait for the wire, so these runs have no added round trip. The first run, on 8 fast cores, failed none of 739
at 07cc82e with half taken, since its 192 seats left room. On 4 of those cores 85 of 336 failed, as we had seen by accident.

## What the checkers found

The five gaps went three ways. Three were about holds, and cannot arise. The other two, a lie that was never checked and no registry to
sign, are now conditions that [the promise](../../docs/PROMISES.md) states, and the second only stops the clock.

| Found in | Fault of the system | Cure |
|---|---|---|
| 240 seeds | A gateway charged, restarted, and refused the repeated submit. The client called the token unspent | Replies name the gateway's run |
| a staged trouble | A wrong tag came with an offer, and the client's submit left its doubt behind | The doubt goes with the submit |
| a staged trouble | Newcomers were refused by a gateway without the ledger, though another had it | It gives no decision, so they move |
| 760 seeds | A committee's last output came after word of a failure. The client had it all, and nobody was paid | Whole output earns the pay |
| a trial | A client on an old epoch went round three dead committees for 15 s | Rosters are fetched more often. It is not closed |
| 3,000 seeds | After the ledger was away, a liar was offered with its victim again, 85 s later | Gateways hear of complaints, as of verdicts |
| 3,000 more | An answer too long for the pace was started again every 6 s, and used up its token's attempts | **None yet.** It is seed 402209 at bbfd099 |

Five alarms were the checker's own, and each taught us the rule more exactly.

- A token yielded 359 for a length of 215. Its length is the padded 250, since no gateway may know better.
- Whole answers went unpaid. Their committees had failed in the padding, which a gateway cannot tell from the answer.
  We then guessed twice, from the times of pieces, where the last attempt began. Now the client records it, and the meter names the attempt.
  Three such alarms came from trials with three quarters taken. They fit this error, but we had not kept the books to prove it.
- A question had a fourth committee. A new epoch had left a member out without striking it, which registries now log.
- A lie went unpunished because its asker, racing itself, ended the attempt 44 ms later. Nobody had detected it. The promise now names that case.
- A member that only drops attempts fails no check, so nothing separates it.

## Admission, on the same machines and seeds

Failed of accepted, summed over the seeds, with those accepted from 15 s after the theft in brackets. All but the last have the first engine.

| Version | Half, 8 cores | Half, 4 cores | Three quarters, 8 cores | A quarter cut off, and waves |
|---|---|---|---|---|
| 07cc82e | 217/835 (19/264) | 422/602 (149/179) | 687/983 (176/178) | 69/1,020 |
| e720830: one limit, and the hopeless set aside | 2/882 (1/350) | 168/533 (18/125) | 382/900 (49/126) | 9/917 |
| and a slow rise after setting aside, and 14 s kept for a retry | 0/861 (0/362) | 148/516 (0/134) | 384/837 (0/63) | 0/818 |
| aff138a: instead, an attempt that reads its prompt weighs more, and 10 s kept | 1/840 (0/344) | 170/586 (47/156) | 555/923 (106/192) | 3/840 |
| 23fcf70: the slow rise, 20 ms a token kept, and the second engine | 71/603 (0/205) | 154/359 (1/86) | 403/704 (18/88) | 21/936 |
| and 60 ms for each token beyond 300 | | | | 0/918 |

The late failures were a herd. The first wave of answers ended together, some 40 newcomers came in at a pace measured without
their prompts, and reading those stalled everyone. The failures in the last column were all of 465 tokens or more, mostly hit twice.
A flat 14 s for a retry would have homes refuse 300 tokens, so only longer answers keep more. That finished as many answers: 918 against 915,
with one of the three seeds on another machine.

We also ran e720830 without setting aside, and without retries waiting for a common batch. Those ran on other machines, whose speed
mattered more than the change, so they show nothing. The rule is worth repeating: compare on one machine.
