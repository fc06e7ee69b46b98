# N-pace-9: newcomers filled a restarted gateway before the accepted asks reached it

**Status: fixed.**

**Found by** tracing [two recorded runs](../runs/the-records-of-0-6-0.md), in which both gateways are killed under overload.

**How it showed.**

| Commit | Newcomers accepted in the gateway's first 6 s | Attempts at once | Accepted and failed |
|---|---|---|---|
| b2b8c582 | 0 | 175 | 19 |
| b6a51a88 | 0 | 151 | 13 |
| d5fe2ac1 | 28 | 200 | 106 |
| 28409a77 | 111 | 264 | 114 |
| 17015747 | 89 | 258 | 86 |

**Cause.** Newcomers waited only if a retry had asked while the gateway could not serve. But a dead gateway's clients send another only idle probes, until it can serve. In the last run 165 attempts died with one gateway, and the other came back first. It started 130 first attempts in 6 s, beside the retries. Those took the spare seats, and every answer slowed.
The rule was the same in 0.5.0. The records of the two good runs are gone, so we cannot tell why they won the race.

**Fix.** A gateway that finds itself on a roster older than its process has restarted, whatever its disk says. Until it has been able to serve for 10 s, it takes a newcomer only while it has fewer than four attempts. The others are told to ask again, and their clients do for 25 s.

| Option | Why not |
|---|---|
| Each retry that is new to the gateway renews the 4 s | Newcomers that come before every retry still get in |
| No newcomer at all for 10 s | A quiet network would lose that time at each restart, for nothing |
| Wait at a first start too | Nobody can have been accepted before it |
| An eighth of the seats, in place of four attempts | That is 25 here, and the run with 28 was bad. It was not run |

**Measured** on the act `crashes`, on 14 cores. These are honest first tries, and every run that was made.

| Code | Answered | Refused | Accepted and failed | Undecided | Charged and unanswered |
|---|---|---|---|---|---|
| 17015747 | 782 | 556 | 86 | 0 | 0 |
| With the fix | 799 | 642 | 24 | 0 | 0 |
| 8d72e412, which has it | 878 | 549 | 20 | 0 | 0 |

Of those 44, 38 were accepted about 50 s before the power cut, after which nothing was served until 5 s before their deadlines. That is N-check-11.

**Tests.** `test_nor_do_those_that_reach_a_restarted_gateway_before_the_retries` and the two after it, in `tests/gateway/test_surge.py`.

**Cost.** At a busy gateway that has restarted, newcomers wait up to 10 s, and more are refused. They wait longer if it keeps losing its ledger: see [U-gates-1](bug-u-gates-1-a-wait-that-begins-again.md). A gateway whose clock is minutes slow may take its restart for a first start, and then has only the old rule. A standby that never stopped has no such wait: see [N-pace-8](bug-n-pace-8-newcomers-took-a-late-answers-time.md).
