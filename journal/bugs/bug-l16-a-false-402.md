# L16: one issuer's false 402 discarded a paid draw

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**Showed.** One issuer was paid and its reply was lost. The other said "no credit". The group had paid for 17 tokens, and the wallet held 9.

**Cause.** The wallet dropped a draw's secrets if any issuer said 402.

**Fix, in both clients.** It drops them only if every issuer that it tried said so. Otherwise it keeps the draw, and sends it again later.

**Tests.** `test_a_paid_draw_outlives...` in `tests/bugs/ledger/test_issuers_and_wallet.py`, and `web/test/client.test.ts`.

**Cost.** While a listed issuer gives no answer, a group cannot spend its last credits, fewer than a batch, and one with none is told to try again.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
