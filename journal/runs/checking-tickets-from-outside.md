# Checking tickets from outside

**Status: superseded.** It is of code from before 0.7.0.

Tickets, five replicas and the replay on the device had replaced much of what [the outside check](the-outside-check-up-to-0-4-0.md) judged. An independent review listed [the promises](../../docs/PROMISES.md) again, ported the check from the documents, and ran it. [A later entry](checking-the-redesigns-from-outside.md) has a run on quiet cores.

## Keeping the schedule the same

| Problem | Choice | Why not otherwise |
|---|---|---|
| Two more replicas | Two more machines | Beside a gateway or volunteers, the cut that parts the replicas would have parted those too |
| The random faults draw from a list of nodes | The new replicas' faults are drawn afterwards | A longer list would have changed every later draw |
| Colluders | Seven volunteers, during the last act | An act of their own would have changed the count of asks, and earlier convictions the capacity of later acts |
| Two bad disks | Each wipe, rewind or full disk of a replica gains a second at the same moment | |
| Eight lending groups | The federation is a pilot, with `min_groups` at 4 as before | Ten would have changed the committees |
| Thieves used to outbid an attempt's number | They sign whichever ticket is next, open or not, and leave when told to wait | One that polled on for 45 s would have made the flood a test of the recorder |

Second opinions now get a second try, as other asks did. Without one, the recorder itself made each failure a loss.
The comparison with 0.4.0 is still not like for like: a thief used to be refused, and is now served.

## What the checker does differently

It used to guess whose record a token's was, from the order of asks. A ticket names its number, length and committee, so it now matches each to the attempt that signed it.
It dates a charge by when the client signed ticket 0, and not by the record, because the schedule sets a gateway's clock back by an hour. The rules of closing, write-offs and waste went with the meter.

It kept two rules that the new design might have been excused: that a committee is paid for what its client read, and that an ask ends 90 s after it was sent. Both found something.

## The runs

Each had 14 cores of one machine, with 49 volunteers and every node in its own process. None was repeated to get a pass.
In the first three, other work kept the machine's other cores busy. **The last, on the newest code, shared its cores with the test suite, and did far worse.** No run has shown whether that sharing explains it.

| Commit | Acts | Asks | Answered | Refused | Accepted, and failed | Neither accepted nor refused | Charged, and never answered |
|---|---|---|---|---|---|---|---|
| cabe5bf0 | the whole schedule | 3,272 | 2,241 | 908 | 8 | 3 | 3 |
| 6a0b6c4c | `browser` to `restore` | 2,343 | 1,434 | 152 | 0 | 12 | 0 |
| 64e88e53 | `three-blows,rewinds` | 699 | 588 | 52 | 5 | 12 | 0 |
| 56a08b7e | the whole schedule, on shared cores | 3,267 | 1,779 | 1,327 | 47 | 14 | 17 |

Release 0.4.0 answered 2,190 and refused 903 of the whole schedule's 3,280, and failed 10. [Another entry](the-outside-check-up-to-0-4-0.md) has all its runs.
**Tickets serve thieves, whom the meter mostly refused:** 180, 219, 43 and 134 of these answers were on stolen tokens. The last three columns leave out thieves and second tries. Some asks hang up on purpose.
The acts `unfetched`, `second-tries`, `chaos`, `rolling` and `colluders` have not been run on this code, and no answer in these runs came in parts.

| Finding | cabe5bf0 | Further acts | 56a08b7e | Cause |
|---|---|---|---|---|
| A second opinion was accepted, and failed | 5 | 5 | 5 | One half was charged, and the other was not accepted in 45 s, for want of room or in three outages (O8) |
| A long answer met outages, and ran out of time | 3 | 0 | 16 | Two or more, such as both gateways' deaths and the power cut (N-check-11) |
| An answer was set aside, and ran out of time | 0 | 0 | 25 | The machines slowed down while volunteers restarted in `upgrade`, and its retry was refused as busy |
| Full members used up a question's open tickets | 0 | 0 | 1, and most failed second tries | After a change of model the gateway admitted retries that their members then declined as full. Each cost a ticket |
| A paid question could not be asked again | 0 | 0 | 1 | The new model lacked its temperature, so the second try was bad input |
| An ask was neither accepted nor refused | 3 | 24 | 14 | It never heard a decision, from a gateway or ledger that was lost or lied, and then found no room (O7) |
| A refused question was charged | 2 | 0 | 0 | A lying gateway refused its ticket, and wrote it (N-tickets-1) |
| A second opinion ended 124 s after its first acceptance | 0 | 0 | 1 | Its other half was accepted 40 s later, and had 88 s of its own |
| An ask ended over 90 s after it was sent | 10 | 0 | 68 | It was accepted late, and took up to 129 s in all (N-check-7) |
| A committee went unpaid for what it gave | 1 | 0 | 6 | Once, 4 tokens came after the next ticket was signed. Six times, a ticket for a new model took the pay |
| Nothing new was answered for 33 s | 0 | 0 | 1 | It was in `upgrade`, while those answers were set aside |
| A suspended machine served again | 0 | 0 | 1 | It was honest, and a late verdict freed it, as the rule says (D8). The checker does not know that rule |
| Cover was found dead 3.1 s after a full disk | 0 | 0 | 1 | The checker allows 3 s |
| A charge was missing from the record | 0 | 4 | 0 | The record lacks the last second of the ledger that `restore` destroyed. All five old disks had each of them |

## What the first three runs found

- **Second opinions were most of the failures,** 10 of 13, though they are a twentieth of the asks. The second half is a newcomer, so it waits behind retries, and has 45 s from the start. In `upgrade` two failed with no outage at all, while volunteers restarted under the dearer model. O8 had been listed as fixed, and was reopened.
- **A lying gateway charged for two refusals.** The lab's liar refuses only with reasons after which a client asks on, so N-tickets-1 was not expected here. But the client's next poll was answered "busy", and the ask ended as free. One token then went to another question. The gateway lied about that one's ticket 0 as well, so the client never saw the proof, and the ledger had both questions in one record. Tickets have carried a mark of their question since.
- **O7 was not fixed,** only made harmless to the credit. Under overload such an ask alternates between ticket 0, which is refused as busy, and ticket 1, which the ledger refuses. Its test of 0.4.0 was put back.
- **Three long answers missed their deadline** by a few tokens. Two had used all seven tickets that open in 90 s.
- **Output can arrive after the next ticket is signed.** The client takes it, and the ticket has already given its pay to the next committee. That was 4 tokens, once.
- **The restore failed no accepted answer,** where it had voided 30.

## The run on the release's code

The whole schedule was played again at 56a08b7e, while the test suite ran on the same cores. It failed 47 accepted asks, where the first had failed 8, and refused 1,327 against 908.
The machine was plainly short of time: the first amendment took 23 s to sign and publish. But the code had changed too, and no quiet run has told the two apart.

- **Sixteen long answers met both gateways' deaths and the power cut.** Those that were traced could retry 31 s after the cut, against 24 s in the first run, and ran out of time.
- **Twenty-five were set aside** in `upgrade`, still under `tiny`, and their retries were refused as busy and then as too long.
- **Their second tries met the dearer model, and full members used their tickets up.** The gateway let each retry go first, saved its ticket, and a member then declined it as full: 156 such reports in two minutes. One question used six tickets in 37 s and got no output, and then had to wait for the ninth. Under the meter a declined attempt did not count. This is a fault of the design whatever the load, and has no test yet.
- **A paid question with a temperature of 0.8 or 0 met a model that has none.** Its second try was bad input, so that credit bought nothing.
- **A second opinion was answered 124 s after its first acceptance.** Each half has its own deadline, and the asker was told of no parts.
- The checker named an honest machine that was suspended and then served again. A late verdict frees such a machine, and the checker should learn that rule.

## Our own mistakes

- The attack's false records did not compare the floor, so the gate refused them for their shape and never read them. That was seen only in the run. A test now shows that they get further, but they have not been played again.
- The checker crashed on a thief whose device had rejected a token, and was mended before it had judged anything.
- The record still lacks the last second before a restore, which gave four false findings. Each token was in the log of all five old disks.
- Two trials of the tools ran on cores with a load of over 200, and are not counted. In `colluders`, with 28 volunteers, 9 of 146 asks were accepted and failed, as the starved gateway set them aside. The canaries had 8 of 9 colluders evicted. In the other, the ledger took 50 s to start, and it was stopped before any ask.

## The lab's own checker

The review also read the checker that trials, the fleet and the simulator share. Its table of tickets is its own and is exact, and no branch excuses a lost or doubled charge. It lets these pass:

- A question that was charged and never answered, if its failure had a hint. An asker whose hint is over 120 s does not ask again. Only the simulator asks whether that failure was needless.
- More than 7 parts, or a long gap between two.
- The last accounts, if the ledger never comes back. No restore is played.
- A cheater's offer of work from a new gateway, for a committee that the client had before, unless the work then began. That rule dates from when a client sealed again without an offer.
