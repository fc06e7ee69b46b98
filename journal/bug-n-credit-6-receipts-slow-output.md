# N-credit-6: receipts slow output down, so that an answer can miss its deadline

**Showed.** A test cut a client off for 82 s, and had it fetch its whole answer in time. With receipts it failed, and its workload was eased. An independent review put the first workload back.
A client that is back 76 s after acceptance still gets its 300 output tokens, and one that is back after 78 s does not. These are the seconds that an answer takes from a committee that makes 33 output tokens a second, on a made-up clock, before receipts and with them:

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

**Fix.** A missed deadline is a certain failure, and a further death is not. So a gateway stakes more when the deadline needs it, and as late as it can (`gateway/handover.py`).

- For a client that is fetching, a receipt holds back at most 48 output tokens for each second that is left beyond the last eight. A reply carries its even share of the rest.
- For a client that is away, and has lost nothing, the receipt allows the whole slack in the last eight seconds. One death then still leaves it its token.
- If the rest cannot be fetched in time, nothing more is staked, so that the second try has the token.
- Renewals come in every batch from 82 to 86 s, and to pay for that only in every fourth from 40 to 78 s.

Only sealed counts follow the polls and the client's own deadline. The ledger's rules are unchanged, so a token still yields at most its length plus 128.

| On a made-up clock | Before | After |
|---|---|---|
| The latest return that gets 300 output tokens, from acceptance | 76 s | 83 s |
| The same for 1,000 | before 50 s | 74 s |
| 1,000 with two deaths, and writes of 1 s or of 2 s | out of time | 83 and 84 s |
| The same with a third death, and writes of 1 s | out of time | 83 s |
| Writes for six answers of 100, and for six of 300 | 137, 143 | 135, 143 |

**Tests.** In `tests/gateway/test_receipts.py`, both first cases now pass. New ones cover a long backlog, a death at each moment near the deadline, a thief that is hurried, and the ledger's view of a hurried client.
`tests/gateway/test_acceptance.py` has its first workload back.

**Cost.** Between 40 and 78 s, a backlog waits 6 s for each rise and not 4.5 s. A host that holds an answer up until its last seconds can waste a reply of 96 with one wrong tag, and not 64.

**Not built.** To renew every receipt in every batch would nearly treble the ledger's load. To allow an absent client everything near its deadline would let one death use up the token of anyone who had gone.

**What remains.** Each has an expected failure.

- **The fix has a price.** If a gateway dies while it hurries out more than the token can lose, the token is used up, where that try would otherwise have run out of time and kept it. A hurry lasts 8 s, and one more for each 48 output tokens of backlog. In about the last 13 s it can also catch a backlog that would just have left without it.
- A client that returns must wait for a renewal, since writes may not follow the polls. One that has only a second or two to spare misses its deadline.

**An independent review** found that the hurry let one host use a token up. The host sent a wrong tag, was [forgiven](bug-n-check-10-a-half-without-a-committee.md), and held its second back until a reply carried more than the spare had left.
A hurried reply now takes at most three quarters of the spare that settled attempts have left. So a short answer needs two replies at the end, and a token that has met a wrong tag is hurried less.
The test is `test_a_forgiven_liar_cannot_use_the_token_up_by_waiting_for_the_hurry`, in `tests/gateway/test_setbacks.py`. A wrong tag in a hurry can still use up a token that has also lost gateways, and fewer pairs' wrong tags now do than the four that it took.
