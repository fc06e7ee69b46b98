# W-gate-3: after a restore, a group can draw the same credit twice

**Status: fixed.**

**Found by** an independent test of [the copybooks](../decisions/a-copybook-at-each-writer.md).

**How it showed.** A group drew its last 4 credits after the backup. After a restore from that backup alone, it drew them again at a second issuer, before the first issuer's group had accepted the bundle. Its members held 8 tokens, and the ledger showed 4 drawn.

**Cause.** A draw that was sent again obeyed the balance like any other. The books could not let it put a group in debt, since any issuer could then do so at will.

**Fix.** The seats' reply to [a draw](../decisions/a-draw-is-one-call.md) now vouches for its key, group, count and token key. The issuer keeps that *voucher* in its copybook. A restored ledger enters a vouched draw whatever the balance and the mandate, and notes the debt as a merge does. The group then draws nothing until a grant has paid it.

A lying issuer gains nothing. A voucher fits one row, which a ledger did confirm, and which enters once.

| Turned down | Why |
|---|---|
| Let any draw that the group's key has signed make a debt | An issuer with one code could then spend all the group's future grants, and short codes sign nothing |
| Allow debts for some days after a restore | The same, for those days |
| Sell nothing until every issuer is back | Their groups accept a restore hours apart, and one may be lost |

**Cost.** A copybook's row grows from about 0.2 KB to about 1.1, by its fields' sizes. Tokens that were drawn twice are still spent; the debt pays for them.

**Limits.** A row that an earlier build kept has no voucher, and waits for a grant as before. A restore that leaves out a thief's draws is undone by whoever holds their vouchers, and the office must then grant that credit again. A quorum of replaced seats, with an issuer, could forge a voucher under the token keys of their time.

**Tests.** `test_a_draw_is_entered_though_the_group_has_drawn_that_credit_again`, in `tests/ledger/test_copybook.py`, was expected to fail and now passes. `tests/ledger/books/test_draw_calls.py` has the lies.

**The first script** now finds 8 credits drawn of 4, and `office balances` says that the group owes 4. In its control the second draws are refused.
