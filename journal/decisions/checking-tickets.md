# Checking tickets from outside

**Status: holds in part.** See [the offer is the acceptance](the-offer-is-the-acceptance.md), and [working on trust: a committee starts before the write, and its output waits for the receipt](working-on-trust.md).

**Problem.** The checker of trials and of the simulator restated the meter: allowances, waste, write-offs and closings, in 341 lines. It excused a write-off after any outage, a token that "buys no more" at four limits, and two known bugs. With tickets there are two promises to check. A liar starts no more attempts than it has saved tickets, and saves no more than are open. An honest asker pays once, and loses nothing.

## Who says that an attempt started

| Witness | Why, or why not |
|---|---|
| The ledger | It counts tickets, so it would only be compared with itself |
| The gateway | It is the party that would start a committee without a write |
| The client's output | It misses a committee that worked for a client that had left, which is the harm that the bound is for |
| **The dealers** (chosen) | Each notes the manifest when it is told to deal. No attempt runs without them |

So every start must have a saved ticket to itself, in every reading of the ledger that begins later. The checker has its own copy of the table of times, and one test holds it to the protocol's at each of the twelve openings, half a second either side.

The thief of 0.4.0 was an honest client with a wallet that handed out one token again and again. Under tickets that client finds the proof of a copied wallet and gives up, and so would have tested nothing. The thief is now a changed client. It tries ticket 0 again, and then signs whichever number it is told, open or not. It gets exactly 7 answers in 90 s.

## A loss is judged by asking again

A pause is no loss only if the question really goes on. So each simulated asker whose question had left asks once more, after the hint, and its wallet counts what it hands out. A second token is a violation. So is a failure without a hint, and a charged token that is back in the wallet.

One thing cannot be promised. A gateway that holds ticket 0 can refuse the poll and write the ticket all the same. The checker passes that only if the gateway is known to have lied about that very submission, and the same words then went on with the same token. An asker who is told "busy" by such a gateway and never asks again has lost a credit. Trials never ask again, so their lying gateways use only the refusals after which a client goes on by itself. The simulator's use every reason.

## The two waits

A gateway's metrics give the longest wait for a batch and for the ledger over its whole life. From those, one election would hide every later wait, and the two could not be added, since they may be of different attempts. So the lab notes both for each attempt, inside the gateway's process. A sum over 2 s is a violation, unless a replica or that gateway was struck then or in the 15 s before. A restart that is held back until its committee has room waits for volunteers, and that time is in neither figure.

## What the first 4,400 schedules found

One failure was the system's. A small network can draw the same four machines for two places of a shortlist, and the client remembered forgers by place, so it went back to them (seed 22). It now remembers their keys.

The others were mistakes of the new checker, or limits that it had to learn to name.

| Seeds | What failed | Since |
|---|---|---|
| 15 | An ask that was never accepted was judged by 90 s, though it has 45 | It is judged by 45 s |
| 172, 175 | Its gateway died with ticket 0 aboard, and the other had no room. The client cannot call that a refusal | It passes only if admission said so, and the token had not been charged |
| 285, 441 | Forgers were counted as a way to an answer | They are not |
| 357, 381, 558 | Output that is shown again to one who asks again was counted twice | It is counted once |
| 581, 900230, 900289 | The warning of parts came in the first try, and the part in the second | Either try's warning counts |
| 900912, 902484 | Two committees forged, and a machine that drops its work sat in the third. One token lost eight tickets to it | Counted with N-pace-4, which forgers make likelier: one bad machine need now sit in only one committee |
| 900630, 900795, 902226, 902562 | A host signed a lie while both its dealers forged. The judges gave no verdict, and after 20 s the committee was suspended, its honest host too | The checker takes that for the outcome, only where both dealers forged that attempt. The system is unchanged |
| 903217 | A committee was removed, a fourth took its place, and the first came back and forged | The count is taken when a new committee is shown the question, and a forger counts for good from its forgery on. Removals let one question there meet six |
| 901367, 901588, 902020 | A gateway refused ticket 0 and wrote it. The one further try was refused too | The asker goes on for two minutes while it is only refused. For one who gives up, it is the known bug N-tickets-1 |

## Measured

On 7 cores of a shared machine, with five replicas. Each run is listed.

| Workload | Answers | Ledger writes an answer | Longest waits: batch, ledger |
|---|---|---|---|
| 24 volunteers, churn of 100% an hour, one cheater, which happened never to lie | 255 of 255 | 1.05 | 1.49 s, 0.26 s |
| 20 volunteers, churn of 300% an hour, a tenth cheating, three lies | 225 of 225 | 1.35 | 1.50 s, 0.33 s |
| 30 volunteers, a third colluding | 349 of 360, and 11 explicit failures | 1.57 | 1.50 s, 0.70 s |

In a network of twenty, one machine has a part in a fifth of all running answers, so the five that were lost or put out cost 67 retries. In the last run the device stopped all 200 forgeries, and no question met a fourth committee. One attempt there waited 2.07 s in all, which the trial reported as a violation: a batch of 1.5 s leaves the ledger only half a second.

## A run of 3,000 on one commit

A first run, of 910001 on at 51f7c63d, was stopped after two failures, which are [N-parts-2 and a part that was too long](../bugs/bug-n-parts-2-committees-outlive-their-epoch.md). Seeds 920001 to 923000 then ran at 15fbedba, and 13 failed. The checker was not changed for any of them.

| Seeds | What failed | Cause |
|---|---|---|
| 920983, 921485, 921935 | A question was shown to four committees that the roster allowed | A committee lost a member and was replaced, and then counted again when the member returned. It now stays off, and all three pass |
| 920485, 920513, 922252, 922273 | A late part was never accepted, or never retried | Each came over three minutes after its committees were named, as in N-parts-2 |
| 921434, 922139 | An answer ran out of open tickets | One cut machine sat in all three committees, or a gateway aborted every attempt for a minute. The fault ended in time, but the next ticket opened too late |
| 920906, 921528, 921926, 922094 | An ask got no attempt, in a network that had lost machines or had a lying or slow gateway | Not traced |

## An independent review of the checker's changes

None excuses a wrong answer or a doubled charge. Two are true corrections (seeds 15 and 357). The rest are wider than their cause, and have not been narrowed:

- A host that signs a lie beside two forging dealers escapes eviction, and the checker lets that pass.
- The lab's asker overwrites a refused try with the next, so an honest gateway's charged refusal in a middle try would pass.
- "No room" also covers refusals of a malformed, forged or expired token.
- A later try's forgeries excuse an earlier failure, and a warning that comes after the parts counts.
- A committee that is used again after it was replaced is not counted anew.
