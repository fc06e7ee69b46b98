# T-clients-14: with one issuer dead, a group with a small balance could draw nothing

**Status: fixed.**

**Found by** an independent test of b2b8c582.

T-review-3 is the same bug.

**Cause.** A smaller draw was tried only if every issuer said that there was too little credit.

**Fix.** One issuer's word sets the draw aside. It is collected later, in case it was paid.

**Test.** `test_with_an_issuer_dead_a_groups_last_credits_are_spent_and_no_batches_pile_up`, in `tests/client/test_wallet_keeps_its_tokens.py`.
