# V-clients-3: the page could not draw a group's last credits while an issuer was down

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A group had three credits, and one issuer of two was dead. The page said that the credit had run out, at every try.

**Cause.** The living issuer refused two tokens, and the page tried one only if every issuer did.

**Fix.** It sets that draw aside and tries one token on any issuer's word, as the other wallet does.

**The same kind, in both wallets.**

- They deleted a draw that every issuer refused at a cap, though an earlier try might have paid for it. This is the wallet's half of V-ledger-6. Such a draw is now set aside, unless this was its first try.
- They asked five issuers at most, and each sells only its part of a cap. A refusal at a cap no longer counts among the five.

**Cost.** A member at her cap is seen by every issuer.

**Test.** `tests/client/test_wallet_at_a_cap.py`, and the last three in `web/test/client.test.ts`.

**The first script** passes, and so does its control. V-ledger-6's passes too.
