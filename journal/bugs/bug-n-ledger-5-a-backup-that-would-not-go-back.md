# N-ledger-5: one registry could make every backup useless

**Status: fixed.**

**Found by** an independent review.

**How it showed.** In an independent review's test, a backup held 40 values of 250 kB, each of which the gate allows a registry. The restore said that the new ledger did not answer, however often it was tried.

**Cause.** A restore wrote 100 keys at a time, whatever their size, and a call may carry 8 MB.

**Fix.** Its slices are bounded in bytes too, as the fold's are.

**Test.** `test_a_registrys_large_values_do_not_make_a_backup_useless`, in `tests/ledger/test_backup.py`.

**Cost.** None.
