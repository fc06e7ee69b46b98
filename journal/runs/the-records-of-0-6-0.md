# The records of 0.6.0

**Status: superseded.** It is of code from before 0.7.0.

[Two](the-record-of-5daa205b.md) [runs](the-record-of-bd25d944.md) on an overloaded machine had failed 224 and 249 accepted asks, where release 0.5.0 had failed 2. These runs were to tell slower code from a slower machine.

Each was played once, on 14 cores. The other 18 were busy. From `unfetched` on, tests and the next run shared the cores during a run's idle end, and light work of low priority at other times. Another federation had one core during the second `whole`. *Stolen* is the share of the whole machine's time that its host took. The counts are of honest first tries, without those that hang up on purpose.

| Run | Commit | Stolen | Answered | Refused | Accepted and failed | Undecided | Charged and unanswered |
|---|---|---|---|---|---|---|---|
| whole | b6a51a88 | 0.8% | 1,974 | 910 | 13 | 0 | 0 |
| Of that, the act `crashes` | | | 848 | 618 | 13 | 0 | 0 |
| `crashes` | b2b8c582, which is 0.5.0 | 10.7% | 808 | 586 | 19 | 10 | 1 |
| unfetched | 0c07dda7 | 1.3% | 751 | 353 | 39 | 0 | 0 |
| browser | 56b481dd, with N-pace-8's fix | 1.2% | 1,203 | 151 | 0 | 0 | 0 |
| chaos | dd82f257 | 2.2% | 838 | 61 | 0 | 0 | 0 |
| colluders | 198c81fd | 1.4% | 266 | 0 | 5 | 0 | 5 |
| whole | d5fe2ac1 | 3.6%, and 6.7% in its first half | 1,665 | 1,062 | **106** | 0 | 0 |
| `crashes`, with no ask before 88 s | 28409a77 | 0.3% | 480 | 615 | **114** | 0 | 0 |

**We first took the first three rows to show that there was no regression. That was too quick.** When full, both make about 1,000 output tokens a second, and both serve again 31 s after the power is cut. The release had the worse machine, so this shows no gain either.

**The last two runs are far worse, and the very last had a quiet machine.** In both, a restarted gateway [let newcomers in before the retries](../bugs/bug-n-pace-9-newcomers-fill-a-restarted-gateway.md). That rule is as it was in 0.5.0. No run shows whether a later change made its race likelier.

## What was traced

| Finding | Cause |
|---|---|
| 13 accepted asks failed | All were of over 200 tokens, and met the burst, both gateways' deaths and the power cut. Newcomers took part of the time that was left: [N-pace-8](../bugs/bug-n-pace-8-newcomers-took-a-late-answers-time.md) |
| A power cut of 10 s stops answers for 31 s | Every node then starts at once on the same 14 cores, which had no idle time for 18 s. We first guessed that registries prepare the model too late, but that takes them 4 ms |
| Asks ended over 90 s after they were sent | N-check-7. None ended over 90 s after its acceptance |
| Starts waited over 2 s | G9. Nearly all met a fault of the ledger or of a gateway. The longest, of 17 s, came when three replicas were restarted within 8 s, and none was yet back |
| A relay logged a traceback | [N-relay-2](../bugs/bug-n-relay-2-a-traceback-at-a-polite-stop.md) |
| Wrong payouts, and acceptances without a majority | [The checker was out of date](../decisions/a-checker-for-receipts.md) |
| Late ends, a fourth committee and late epochs, in the overloaded run | They did not recur, and that record is gone. So they are not traced |
| 106 accepted asks failed in the second `whole` | All but one met the same three blows. The cores made about 800 tokens a second, and served again 38 s after the power cut. A restarted gateway also accepted 28 newcomers just as half of the retries reached it: its 4 s for retries end before a client that must change gateway has done so. The other ask met U-record-3 |
| Four refusals took up to 29 s, where 25 are promised | They were asked just before the power cut. Not traced |
| 39 accepted asks failed in `unfetched` | Both gateways were away for 80 s. None failed when asked again. Under 0.5.0, 31 failed and 46 were undecided |
| Five failed twice in `colluders` | Too many of their committees forged. Three were second opinions (T-record-13) |
| The page said once that it could not reach the network | The schedule had just killed both issuers, both gateways and every registry |
| Two charges were missing after the restore | They were saved 0.2 s before the ledger was destroyed, and the schedule restores from a backup alone |
| 17 epochs in 250 s, where there had been 11 | By reading, each service that returns now has prompt renewals of its own |
| In the last run, both checkers found one ask served without a majority | It was a second try, which read the rest of an attempt that was saved earlier |
| The last run's askers began 65 s late | Not traced |

## The five runs of the release

All are of 16450111, after the last change to the system. Two ran at once, each on 14 cores, and the finds' scripts and the checkers had the other four.

| Run | Stolen | Answered | Refused | Accepted and failed | Undecided | Charged and unanswered |
|---|---|---|---|---|---|---|
| whole | 6.0% | 1,960 | 933 | 0 | 0 | 0 |
| unfetched | 6.1%, and about half for a minute or more | 743 | 373 | 36 | 0 | 1 |
| browser | 3.9% | 1,201 | 148 | 0 | 0 | 0 |
| chaos | 2.4% | 828 | 73 | 0 | 0 | 0 |
| colluders | 0.3% | 268 | 0 | 4 | 0 | 4 |
| All | | 5,000 | 1,527 | 40 | 0 | 5 |
| All, under 0.5.0 | | 5,155 | 1,297 | 37 | 70 | 7 |

So more are refused than under 0.5.0, and about as many accepted asks fail. None is undecided now. The stricter checker fails all five runs, and the outside check passes only `chaos`.

- The 0 of `whole` is one run. Its first act alone failed 24 and 20 after the same fix.
- **Not traced:** the one of `unfetched` was a second opinion, one half of which had ended before both gateways died. At the second try only the other half was accepted, and after 45 s it was told that no gateway took it. It kept its credits.
- **Not traced:** in `whole`, an answer in parts ended 143 s after its first acceptance. The lying judge told no lie, so that run did not test it.
- In `browser`, the outside check found six charges and seven tickets missing from the ledger. The stricter checker puts six unpaid tokens down to the restore, which uses a backup alone. They were not matched one by one.
