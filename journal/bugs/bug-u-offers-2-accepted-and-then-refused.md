# U-offers-2: an ask on a spent token is accepted, and then refused

**Status: fixed.**

**Found by** an independent test of a4e1ecfa.

**It breaks** the rule in `docs/protocol/polls.md` that nothing after an offer is a refusal. The refusal is explicit, and has a hint.

**Steps.** `journal/finds/offers/u-offers-2_accepted_and_then_refused.py`. Copy a member's folder, ask twice, and put the copy back. Pause the issuers, and ask.

**Got.** `ask` prints "Accepted", and then exits with 75: "no issuer gave us tokens".

**Repeats.** 2 of 2. **Control:** if the folder is not put back, the question is answered.

**Cause.** A gateway makes its offer without knowing whether the token is spent. On the proof that it is, `Client.ask` in `client/client.py` begins a try that is free again, and so can be refused.

**Fix.** An ask that has been accepted outwaits any refusal, and draws or asks again, while a decision could still come before its deadline. Only then does it fail, with a hint. The page already tries again after a refusal.
A gateway could instead read the ledger before its offer, but the ledger would then see the tokens of refused questions.

**Tests.** In `test_an_ask_whose_token_proves_spent_goes_on_drawing`, of `tests/client/test_leaving.py`, the issuers come back after 30 s, and the question is answered. It fails without the fix. The expected failure in `tests/client/test_client.py` now passes. `tests/tools/test_record.py` had required the refusal, and now requires a failure, whose second try is refused.

**Cost.** If no issuer comes back, the asker hears so up to 45 s later.
