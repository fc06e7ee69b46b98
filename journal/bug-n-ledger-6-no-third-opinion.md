# N-ledger-6: one rotten database can need operators

**How it showed.** In [a review's random faults](bug-l11-one-bad-disk.md), one database rotted while the third replica was joining, or had just missed a snapshot before a restart. The ledger gave no wrong reply, and stayed shut.

**Cause.** The two that are left differ, and the third has no database of its own by which to tell which is right. Every replica that restarts joins afresh, so one bad disk is enough.

**Open.** No fix was tried. A checksum in each value would often show which is damaged, but not if a key or a page is missing. [The runbook](../docs/guides/runbook.md) has the operators' steps.

**Test.** `test_one_rotten_database_is_survived_while_the_third_joins`, in `tests/ledger/test_comparison.py`, is expected to fail.
