# T-ledger-6: issuers called a good code unknown

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** For 2 s after `office codes`, and for as long as an issuer lacked the ledger, a new code got 401, and `sign-in` exited with 2. T-operators-9 is the same bug.

**Cause.** An issuer answered from its copy, and caught up only for codes that it knew.

**Fix.** It says "unknown" only after a look at the ledger that began after the request. If none succeeds, it says to try again. It waits for the look that its clock makes anyway: a call for each request would let strangers flood the ledger.

**Tests.** `tests/issuer/test_new_codes.py`.

**Cost.** A wrong code is refused after up to 2 s, and not at once.
