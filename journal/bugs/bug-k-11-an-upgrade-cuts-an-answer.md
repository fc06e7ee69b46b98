# K-11: a paid answer that the upgrade from 0.4.0 cuts short is lost

**Status: fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** A paid answer that the upgrade from 0.4.0 cuts short is lost.

**Cause.** A record of protocol 5 counts as spent.

**No fix is possible.** The token of an unfinished answer is only in the memory of 0.4.0's client, which cannot speak to the upgraded gateways. No later release can change that program, and to honour the old record would help nobody who lacks its token. Nor can the credit be refunded: a token is blind, so no record says whose it was. Only gateways and volunteers that still spoke protocol 5 could finish such an answer, which is K-39.

**Its expected failure** is in `tests/bugs/test_open_charges.py`. It shows only that such a record reads as spent.

**Settled in 0.7.0.** The proof above was wrong about the credit: a refund need not know whose token it was. A record of 0.4.0 says how much was sent. If that is not the whole answer, the fold cancels the charge, and the credit [comes back](../decisions/returning-unspent-credit.md) when the key is folded. The committee keeps its pay. The answer itself is still beyond saving, and a record that an earlier release has already folded no longer says anything. `tests/ledger/test_returns.py` shows it, in place of the expected failure.
