# N-check-15: a lying gateway turns a token against all its committees

**Status: fixed.**

**Found by** the outside check at 9b8c12f.

**Showed.** In the outside check at 9b8c12f, a gateway altered output for 20 s. One ask objected to three committees, and half of a second opinion to two. Both were then refused until their time ran out, with over 60 s left at the first refusal. The one that was tried again failed again, on an idle network.

**Cause.** A token avoids a pair that it has objected to ([N-credit-1](bug-n-credit-1-one-bad-machine-used-up-a-token.md)), and a question has only three committees. A cornered token may return to such a pair, but only if it has met just one wrong tag, so that a liar whom nobody convicts cannot use it up (`Setbacks.is_cornered`, and the same rule in `ledger/meter.py`).
Here the gateway was the liar, and the pairs were honest.

**Fix.** An objection names the bytes that the client got, and the gateway has those that the host signed. If they differ, the pair gets no setback, and the record keeps none. So another gateway, or this one after a restart, takes the token at once.
This one passes the pair over for 15 s, and waits anew after each alteration, or a fault of 20 s would use the token up. What a host really signed counts as before. The meter, the formats and the clients are unchanged.

**Tests.** In `tests/gateway/test_setbacks.py`, those from `test_an_answer_outlasts_a_gateway_that_alters_output_for_a_while` on. Twelve cases fail without the fix.

We also played 1,267 rehearsals before and after: answers of 16 to 300 output tokens, one to three committees, a lying gateway, up to three hosts that lie and are never convicted, busy committees, and a gateway's death or restart. A token that two tries left unanswered was then given an honest committee.

| Before | After | Rehearsals |
|---|---|---|
| No committee | Answered (13 at the second try) | 587 |
| Used up | Answered | 2 |
| No committee | **Used up** | 189 |
| Answered | Answered at the second try | 1 |
| Any | The same outcome | 488 |

The 224 in which only hosts lied are all in the last row. All with a gateway that lied for 20 s were answered.

**An independent review** ran the outside check's lying gateway on real processes for 20 s, lying in every reply with output, against six questions, two of them with a second opinion. Before the fix five failed. After it all six were answered, with worker processes and without. That liar alters its replies and keeps a true copy, which is the only kind that the fix helps against.
In 1,500 random rehearsals, no answer that came before was lost or needed another try. 479 more were answered, and 45 more tokens were used up, six of them by lies of 20 s together with a restart or a lying host.

**A second review** found that the wait never ended if one of the three committees was out of reach: it counted only while the client named no other. Of 16 real asks that met both faults, 10 failed, and kept their tokens.
The wait now has a clock of its own (`test_a_committee_that_takes_no_work...`). A third review then saw all 16 such asks answered at the first try. The counts of rehearsals here are from before that.
By reading, such a committee also keeps a token from returning to the hosts of its only real wrong tag. That was left, since those hosts did lie.

**Cost.** A token that returns can meet the lie again. Each of the 189 had a gateway that lied for 30 s or more, or four times, or else also met a death or a lying host. Before, such a token would have been served if its asker had kept trying until the question got new committees, after ten minutes.
The fix stays, since a gateway that means harm can spend any token that it is shown. Twelve answers came 5 to 15 s later.

**Tried first.** We forgave one wrong tag for each pair, if the token could afford to lose another attempt. But three lies leave a short answer just one attempt, so those of 16 and 50 stayed stranded. To forgive regardless would let three lying hosts use a token up, where it takes four.

**Tried afterwards,** on the 1,043 rehearsals with a lying gateway. None was kept. After lies of 20 s, which showed the bug, the last fails 16 first tries where the fix fails one.

| A token returns to a pair whose output was altered | Answered at the first try | At the second | No committee | Used up |
|---|---|---|---|---|
| After 15 s (the fix) | 803 | 17 | 34 | 189 |
| After 15 s for each alteration so far | 701 | 86 | 57 | 199 |
| After 45 s, from the third alteration on | 723 | 69 | 51 | 200 |
| After 45 s, if it cannot afford to lose another attempt | 734 | 61 | 40 | 208 |
| Not until its gateway has forgotten it, if it cannot afford that | 674 | 131 | 75 | 163 |

**What remains,** each as an expected failure.

- A fourth alteration can use the token up, like a fourth wrong tag ([N-credit-2](bug-n-credit-2-two-wrong-tags.md)). In rehearsals, three did so for answers of 150 and 200, and two for 300 from committees that took 5 ms a token. The client does not leave a gateway for altering output, since it cannot tell that from a host's lie.
- The gateway itself compares the bytes. One whose own copy is spoilt, or that blames the hosts on purpose, still strands the token. The ledger cannot check a setback.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
