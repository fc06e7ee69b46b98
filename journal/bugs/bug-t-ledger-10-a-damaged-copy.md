# T-ledger-10: one damaged file stopped an issuer or a registry at every start

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** An empty token key, `members`, `agreement` or `publication` did so, though a missing one did not.

**Cause.** Damage was an error, even in a file that can be had again.

**Fix.** Such a file counts as missing. A registry gets its statement back from the ledger, and its token keys from the last roster. An issuer gets its keys from the ballots, and the codes from the ledger.

**Test.** `test_damaged_files_count_as_missing`, in `tests/registry/test_never_back.py`, `tests/issuer/test_rotation.py` and `tests/issuer/test_new_codes.py`.

**Cost.** None.
