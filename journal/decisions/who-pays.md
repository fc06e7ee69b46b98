# Who pays when something fails

**Status: overturned.** See [the meter](the-meter.md).

## An answer that nobody paid for

A hold that names no crew is freed when its gateway dies. The crew is named just after release, so a ledger that failed in
between, and a gateway that died later, made the answer free. Staged in the simulation, that happened 5 times in 5.

| Option | Why not |
|---|---|
| The gateway writes its debts to its disk | helps only if it comes back, and costs a sync for each answer |
| Name the crew in the first hold | a client that is then refused, or never submits, is charged if the gateway dies |
| Accept only once the crew is named | a lost reply and a dead gateway would charge a refusal; and the tick would wait for the ledger |
| **Release as before, but send no token until the crew is named** | chosen. No further write, and the first token comes a beat or more after it anyway |

Only those admitted in the last two seconds before an outage wait for it to end, while their crews work on. In the staged
schedules all 5 finished whose gateway lived, and the other 5 failed for free.

## A second answer, which stays

A gateway takes a token over once its holder's lease has lapsed, and must believe the client about how much is missing. So
a client that spends its token again just then gets two answers. We set out to close this, and did not.

| Option | Why not |
|---|---|
| A gateway stops sending when its lease is in doubt | it cannot tell being cut off from an outage, in which running answers must finish |
| It stops unless every other gateway promises not to take over | one dead gateway in an outage then stops all answers; and a crash is not covered |
| Tie the token to the first ask's id | a cheat would reuse the id. It would fool only our own test |
| Write progress to the ledger before sending it | sound, even for a crash. But no answer streams through an outage |
| Hold back only the last tokens | they are padding |

Seed 1385 was the crash: the gateway died 30 ms after the last token, with the ledger well. No fence helps there. Every
sound cure fails people who are asking, to deny a cheat one answer in a fault that it cannot cause. The token is still
charged at most once. A gateway that finds the token gone before it has sent anything does now stop.

## A bad connection, and a dawdler

Two missed offers made a client pay for its failure, though it might have had nothing. Missed offers now count only once it
has acknowledged tokens, and silence only once it has been sent some. Putting crews to work for free is still bounded by the
token's 8 attempts.

The other way round, a client could claim to have waited 24 s, read nearly all of an answer that then ran out of time, and
pay nothing. Charging every failure past some share of the answer would charge people for slow pairs. So the gateway adds up
the time that the client wasted, and charges only if the crew lacked no more than that.

Writing that test showed the gateway moving a doomed answer from one unmeasured pair to the next, since each looked fast. On
pairs that all take 0.4 s a token the client got 82 tokens. It now makes one such guess for each request.

## A first beat that was stale

A gateway sets a request's deadline from its first beat. An independent review froze a gateway for 2.75 to 8 s with a newcomer's beats
waiting for it. The deadline was then too late, the client gave up first, and the gateway took that for a hang-up and charged it.

| Option | Outcome |
|---|---|
| Bring the deadline forward, as for a takeover | Not built. A client could shorten its time after admission, and read most of an answer that then fails for free |
| That, and count the difference as the client's delay | Not built. A near miss would still be charged |
| **Refuse it, if a later beat shows that the first was over 1.5 beats stale** | Chosen. Three staged cases were charged before, and none after |

A second review found the price. A freeze of 2 s or more now refuses newcomers whom a fast crew would have answered, and we have not
measured how often a busy gateway does the same. If the later beats are lost, nothing corrects the deadline, and a near miss is still charged.

### Later: admitting it after all

The two causes differ, and only one needs a guess.

| Cause | Now |
|---|---|
| The gateway was frozen, and knows it | For one beat after it wakes it opens no request, and says `UNKNOWN`. The client asks again with the true time, so no later beat is needed. The freeze is not counted as the client's delay, since no client can cause one |
| The beat was slow for any other reason | The deadline comes forward, and admission is judged again. The time counts as the client's delay |

The second is the option that we had turned down because a near miss would be charged. But that is just what happens to a client whose
first beats were lost, so it gives a cheat nothing new, and it admits only where the offered crew still has headroom. We also thought of
taking the whole freeze off the deadline of whatever is read just after it. A fresh beat would then lose as much, and after a long freeze all of its time.

Staged, a newcomer that was held up for 5 s was refused before, and is now answered, whichever the cause. Three near misses at a frozen gateway
that had only the first beat are now free. We have not measured how many this saves at the peak.

## Two that were charged

The second outside check had 24 failures, and two were charged. Reading their ledger entries showed a third way to lose a token.

| What the record shows | Why | Now |
|---|---|---|
| One had 286 of its 288 tokens when everything lost power, and its deadline passed in the outage. It was charged 134 s later | Its hold named a crew, and nobody came back for it | The client comes back, though it has failed |
| One was told that it had forfeited. It had sealed 6 questions, of which the ledger counted 3 | Crews were lost before their questions went out, so the client reached its cap before the gateway did. It then had to decline every offer, and two declines are a forfeit. The record has no beats; staged, this gives the same ending | Declining every crew is no mark. A cheat could already do that once, and fail for free |
| Ten were freed in the ledger, but gave up without hearing so, and threw their tokens away | `waited_s` was rounded down. If a line beat in the second half of its second, its last beat fell on the gateway's deadline itself | It is rounded to the nearest, which leaves one beat after the deadline. A client also asks on until it hears |

For the first we had these choices.

| Option | Why not |
|---|---|
| The ledger frees what nobody comes back for | an answer that was finished in an outage would be free, and its crew unpaid |
| Keep the token, and spend it on the next question | the hold is settled in two minutes, and after that the next question would fail as spent |
| **After its deadline the client goes on asking, and the gateway that takes the token over frees it** | chosen. A cheat could always take a hold over with no time left, so the old rule charged only the honest |

The line in the record was due to end about a second before the gateways were back. So a line that has just given up a gateway now
goes on for 15 more beats, up to a minute beyond its end. An idle line does the same, or the relay would see who had asked.
A longer outage still costs the token.

Writing the test found one more: a takeover that came with no time left was told that nothing was charged before anyone had taken its hold, which was charged later.
