# C14: a mistyped second sign-in overwrote the good code

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**Showed.** It said "Signed in". It also put the card's configuration over an amended one.

**Cause.** Only a draw tries a code, and a stocked wallet draws nothing.

**Fix.** `sign-in` always draws, a single token if the wallet is stocked. It keeps the later of the two configurations. It refuses the folder of another federation, whose code and tokens would be lost.

**Tests.** `test_signing_in_again_tries_the_code`, `test_an_old_card_undoes_no_amendment` and `test_another_federations_card_is_refused_and_costs_nothing`, in `tests/bugs/clients/test_credit.py`.

**Cost.** Signing in again needs an issuer, and moves one more credit into the wallet.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
