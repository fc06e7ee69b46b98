# T-operators-11: voiding only the older token key jammed the wallets that held its tokens

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** After `token_key_floor` was amended to the newer key, each question failed after 46 s, and asking again never helped. T-review-2 is the same.

**Cause.** The ledger's floor followed the rules, and wallets the roster, which dropped a key only at an election.

**Fix.** Only the roster retires a key. The first under an amendment drops those below the rules' floor, and the ledger follows the roster alone, in a restore too.

**Test.** `test_the_first_roster_of_an_amendment_drops_the_key_that_it_voids`, in `tests/registry/test_never_back.py`.

**Cost.** If every key is voided, the roster has none until the issuers have elected one. Before, the stolen key was listed meanwhile.
