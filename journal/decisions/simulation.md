# Simulating the whole federation

**Status: holds in part.** See [checking tickets from outside](checking-tickets.md), and [the switch: the product on seven seats](the-switch.md).

**The problem.** Trials on real processes play one schedule in a minute or two, and never the same way twice. The
faults that matter most need two things to go wrong within a second of each other.

**Cores alone, or shells too.** The tests already joined the client's and the gateway's cores on a made-up clock, and
the volunteers' cores on another. Joining those would have meant writing every shell a second time: the till, the
books, dialling, the judge's hearings, the registry's rounds. Those are where outages are handled. So the event loop is
replaced instead, and each role's own `run` is called. It cost about 160 lines for the loop, 265 for the network and 115
for etcd. The older harnesses stay for tests that need to put words in one party's mouth.

**Repeating a run.** Passing a generator down to every key and nonce would put a parameter in production code whose
only use is to make keys predictable. The simulation replaces the system's source in a forked child instead. Four other
things would have differed between runs: the order of sets (the hash seed is fixed), the order in which asyncio cancels
tasks (it follows their addresses, so tasks are numbered), the token key (made from seeded primes), and finalisers (the
collector is off). A checksum of every message's ends and time shows that two runs agree.

**The price.** A simulated second of an idle federation costs 6 to 9 ms of a core, and a schedule about 1 s. A third use
the real engine, on 16 tokens.

## What it found

| Finding | Change |
|---|---|
| A client that timed out after a takeover was charged as a hang-up (seed 3 of the first run) | `ask` says how long it has waited |
| So was one that had waited over a minute for a seat, after its gateway died | such an ask is refused |
| A host that was leaving exited before the client read the last tokens, so its lying partner went free | it stays 5 s |
| A client hung up, the crew then missed the deadline, and the tokens were free | a silent client pays for a failure |
| A verdict sent just as the only registry lost power waited 30 s for a reply, so the eviction took 33 s | a broken link ends the wait |
| A replayed `ask` took over a dead gateway's hold and freed it, and the answer with it | only a resumed ask inherits, and it owes for the earlier crew |
| A judge went on referring a charge that had already convicted, and its bringer's next charge was never heard | it stops at the verdict |
| A gateway that woke from a pause charged a client that had moved on, and had been told that its failure was free | only an answer that was sent is insisted on |

The last was made worse by a fix of our own, a few minutes old. Reading had shown that a charge was dropped if another
gateway held the token, which could then free it. So the till kept trying, for every finished answer, fetched or not.

Tests written for these found two more. After a takeover the client ran out of attempts before its gateway did, and
again looked like a hang-up. And a host that stalled unexplained went on to stall every other pair as a dealer, in 12
of 300 runs of one test. Gateways now prefer crews without either host of such a pair, and 400 of 400 passed.

## What a lost gateway costs

The longest gap between two pieces of an answer, for 42 clients, at a 20 ms round trip. One second of it is the usual beat.

| | Killed: median (range) | Frozen |
|---|---|---|
| At first | 9 s (7 to 10) | 11 s (10 to 12) |
| One unanswered beat is a miss after the first; the offer comes during the takeover | 7 s (6 to 8) | 8 s (7 to 9) |

Giving a gateway up after two misses was tried. It leaves a third relay untried. Making the early offer to everyone was
tried too: a client whose own line was down then wasted an attempt. So the client asks for it, and only when its first
beat to the new gateway gets through. What remains is the 4 s lease, a tick, and a beat each way. The lease was left
alone, since every false lapse lets a token buy a second answer.

## Two answers for one charge

This stays open. A gateway without the ledger cannot tell whether the ledger is down, when it must finish its answers,
or whether it alone is cut off. The gateway that takes over cannot tell a dead owner from that one, nor what the client
has had, nor whether the question is the same. Asking the first gateway directly would only narrow the cut that it takes.

## What a doubt buys

A retry is only as long as what the client has not acknowledged, and a reply ran 70 tokens past that. So a client could
have six different answers of 70 tokens. After a doubt a reply now holds 16, which is still over twice a real pair's pace.
It could also fetch a lost crew's tokens while sealing a retry for all of them. It no longer can.

## The long run

Seeds 1 to 5,000, before the last three fixes in the table: 87 hours of simulated time in 77 core-minutes, 16,786 asks
(10,703 finished, 4,539 refused, 1,338 hung up, 206 failed), 5,765 retries and 621 evictions. There was no wrong token,
gap, duplicate, silent drop, leak or crash, and no honest machine was evicted. Twelve findings fell in known gaps. Eight
seeds failed: three on those bugs, and four on gaps that are now named. In the eighth (4692), a host altered a padding
token, and the simulated client, which stops 2 s after its answer, never reported it.

## What a review of the excuses changed

An independent review went through every check that had been loosened after a failure.

| It was | It is |
|---|---|
| Any lapsed lease, anywhere in the run, excused a replayed token's double or lost charge, even a charge that was rewritten or vanished | that very token must have been taken over; and writing over a charge is a check of its own, which nothing excuses |
| A gateway's death excused whatever became of its tokens later | only until another crew is put to work, and never a charged refusal |
| Dead registries excused a lie of any age, and any 15 s stall excused an unread one | they must have died within 30 s of the lie; a trouble must have hit the client's line |
| One meddler or false doubt excused every lie from then on | those within 3 s of an altered token or the doubt; a relay excuses none |
| The longest answers had been cut to 430 tokens, and were all allowed to fail | up to 500 again, and allowed to fail only if their crew was too slow |
| Seed 4692 failed | the simulation was wrong: a real client reads its padding. Now this one does, and the host is evicted 3 s after its lie |

Of seeds 1 to 5,000, 205 have both a cheater and meddling or a false doubt. Checked for the first time, they had 110
evictions and one failure (2175): a dealer signed bad tape 17 ms after another cheater had ended the attempt. Nobody
read that tape, so it joined the gap of two liars in one attempt.

The sketch makes 4 to 5.5 tokens a second, so most answers over 350 tokens cannot finish. They showed something that is left
as it is: a gateway moves a doomed answer to any pair that it has not measured lately, since a round trip makes that pair
look fast. In 40 schedules of such answers and no troubles there were 259 retries, and some asks used up their attempts and
failed after a minute. The failures were explicit and free. But padding counts towards being doomed, so an answer
that would just have fitted without it can be lost this way.

After the review, seeds 1 to 2,700, with 3258, 3348, 4263 and 4692, all passed. The 2,700 were 47 hours of simulated time,
9,389 asks (5,867 finished, 2,605 refused, 727 hung up, 190 failed), 3,516 retries and 356 evictions. Twelve findings
fell in known gaps: eight second answers, one more that then failed, two pairs of liars, and one without a registry.
