# U-eased-6: a wallet gives its tokens up a day early

**Status: fixed.**

**Found by** [an independent review](../runs/putting-back-what-was-eased.md) of the promises and checks that had been eased.

**How it showed.** Twelve hours before the second change of key, a wallet with good tokens drew and paid for more. The guide says that a token lasts until that change.

**Cause.** `_lasting_keys` in `client/wallet.py` keeps a day for retries. A charged token now keeps its later tickets after its key is retired, so only one whose first ticket is still in doubt needs that margin. Two promises meet here: PROTOCOL asks for that day.

**Open.** No fix has been run. `test_a_token_lasts_until_the_second_change_of_key`, in `tests/bugs/test_open_promises.py`, is expected to fail.

To spend such tokens would break PROTOCOL's rule, and bring back N-credit-7 for a client whose gateway calls its charged token expired. Both promises hold only if a key takes charges for a day after the second change. That changes the issuers, the ledger and the gateways, and was not built.

**Settled in 0.7.0.** The ledger takes a token until the second change, and a wallet still passes over it a day earlier. But its credit [comes back](../decisions/returning-unspent-credit.md) when the key is folded, so the day costs nothing in the end. The guide now says both. `tests/client/test_lost_tokens.py` shows it, in place of the expected failure.
