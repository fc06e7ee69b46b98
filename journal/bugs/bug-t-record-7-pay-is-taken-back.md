# T-record-7: a later ticket takes back an earlier committee's pay: after a change of model, or at a changed client's wish

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A later ticket takes back an earlier committee's pay: after a change of model, or at a changed client's wish. It was also found as K-4.

**Cause.** Each position of an answer pays only the last committee that was asked for it.

**Fix.** Each ticket has [a receipt](../decisions/receipts-in-tickets.md), which says how much its holder took on the ticket before. Pay goes by that, and not by the next ticket's length.

**Tests.** `test_a_change_of_model_takes_no_pay_back`, which was expected to fail, and `tests/protocol/test_receipts.py`.

**What remains of K-4.** A changed client can sign for less than it took. Its gateway cannot object, since it does not know which replies arrived, and the next ticket may go to another gateway. Only a second write, of counts that the hosts sign, would end that. It was not built.
