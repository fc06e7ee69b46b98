# N-office-7: a mistyped code was reported as revoked the second time

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7fc.

**How it showed.** `office revoke` with a mistyped code warned that the ledger never had it. Run again, it said "Revoked", while the real code still drew tokens.

**Cause.** The first run bars even an unknown code, so the second found it in the ledger.

**Fix.** The command says "Revoked" only if the code had not been revoked before. Otherwise it says that the code was barred already, and warns again.

**Test.** `test_a_mistyped_code_is_never_reported_as_revoked`, in `tests/bugs/ledger/test_office.py`, failed before.

**Cost.** A right code that is revoked twice gets that warning too, with exit code 2.

**An independent review** got the warning both times. By reading, so does a right code that is revoked again because the office's disk was full.
