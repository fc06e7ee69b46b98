# N-credit-6: receipts slow output down, so that an answer can miss its deadline (partly fixed)

**Status: fixed.**

**Found by** an independent review of the receipts.

**Showed.** A test cut a client off for 82 s, and had it fetch its whole answer in time. With receipts it failed, and its workload was eased. An independent review put the first workload back.
A client that is back 76 s after acceptance still gets its 300 output tokens, and one that is back after 78 s does not. Since a receipt has allowed for a lost reply, those were 74 and 75 s. With more renewals in the last 18 s, they are 76 and 77 s. These are the seconds that an answer takes from a committee that makes 33 output tokens a second, on a made-up clock, before receipts and with them:

| Length | A write takes | No gateway dies | One dies after 8 s | Another after 25 s |
|---|---|---|---|---|
| 300 | no time | 11, 11 | 14, 16 | 14, 16 |
| 300 | 1 s | 13, 14 | 17, 25 | 17, 25 |
| 500 | 1 s | 19, 24 | 23, 39 | 23, 59 |
| 1,000 | no time | 32, 32 | 35, 35 | 38, 39 |
| 1,000 | 1 s | 34, 44 | 38, 75 | 43, out of time |

At 8 output tokens a second, an answer of 300 took at most 5 s longer. An outage of the ledger for 15 s cost at most 15 s, as before.

**Cause.** The second fix of [H1](bug-h1-an-answer-died-with-its-gateway.md). A gateway sends no more than its saved receipt allows, and each rise takes a batch, a write and a poll.
The rise is 85, and only 28 or 15 once one or two gateways have died. Admission does not allow for that.

**Fixed after a death,** by [kept output](bug-h1-an-answer-died-with-its-gateway.md): a receipt may then rise by 96 and more, however little slack is left. With writes of 1 s, the table's last columns are now 20 and 20 s for 300, 26 and 32 s for 500, and 42 and 72 s for 1,000.

**Why the rest is open.** A token that has lost nothing keeps no output, since that would put 1.2 kB in every write. Whatever a receipt allows is lost if the gateway dies. A larger rise would meet the deadline, but the next death would use the token up, whereas a try that runs out of time keeps it.
Writes may not follow the polls, so they cannot hurry for a client that has come back. To renew every receipt in every batch would nearly treble the ledger's load.

**Tests.** Both cases are in `tests/gateway/test_receipts.py`. That of the client who comes back is expected to fail.

**Tried, and undone.** In f386c76 a gateway staked more as the deadline came near. Both first cases passed: a client could return after 83 s in place of 76, and 1,000 output tokens outlasted two deaths.
But a gateway that died in that hurry used the token up, where the try would have run out of time and kept it. A second charge is worse than a second try, so we took the change out again.

An independent review also found that the hurry let one host use a token up, by holding a second wrong tag back until a reply carried more than the spare had left.
Its test stays: `test_a_forgiven_liar_cannot_use_the_token_up_by_waiting_for_the_hurry`, in `tests/gateway/test_setbacks.py`.

**An independent review** added a third death to the answer of 1,000 with writes of 1 s, at three timings. It took 72 to 82 s, and ran out of time at c7d8548.

**The outside check met a crawl** at fd8ccc0. A death left half of a second opinion a slack of 15, so its replies had 7 output tokens, to survive a wrong tag. The halves take turns to poll, so that was 3.5 a second, and after a second death it ran out of time.
We tried letting a reply be twice the least under a slack of 32, as far as the slack goes. That still paid for one wrong tag.
In [2,000 rehearsals](bug-h1-an-answer-died-with-its-gateway.md), this alone cut the halves that ran out of time from 29 to 23, and used up no more tokens. Full replies cut them to 18, but used up two more tokens, so we did not take those.
**That was undone.** An independent review tried each slack from 5 to 31, on an ask without a second opinion. Two wrong tags now used up a token with 13 to 16, and three one with 27 to 31, all of which had been answered before.
A late answer keeps its token, so the crawl is the lesser harm. `test_short_replies_make_a_little_slack_pay_for_several_wrong_tags` fails with that change.
So a slack of about 7 to 20 still crawls. `test_half_a_second_opinion_does_not_crawl_on_a_little_slack`, in `tests/gateway/test_kept.py`, has that as an expected failure.

**A further independent review** found the undoing exact: a reply's length is reckoned as before that change. With the change put back, the new test fails in both its cases, with a token that buys no more.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
