# L13: a grant that was reported as failed was doubled

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** The ledger went away just after it had saved a grant. The command said "no majority", and giving it again granted twice.

**Cause.** Without `--reference`, as in the guide, the grant got a random id that nobody was told.

**Fix.** The command makes a reference, and prints it with the error, or when it is interrupted. A repeat under it counts once.
A command that is killed outright prints nothing, so scripts should give their own.

**Test.** `test_a_grant_that_was_reported_as_failed_is_not_doubled`, in `tests/bugs/ledger/test_office.py`. The fix costs nothing.

**An independent review** read the fix, and found no hole.
