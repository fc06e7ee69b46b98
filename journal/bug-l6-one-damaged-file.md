# L6: one damaged database or snapshot kept the ledger down

**How it showed.** After a power cut, the replica with the furthest log had its database zeroed or cut short, and the same plan failed for ever.
With its snapshot damaged instead, all three waited for an operator.

**Cause.** The plan always started the furthest log. And without its snapshot, `read_log` took the few later changes for the whole membership, so the two sound disks looked like strangers.

**Fix.** A replica counts as the one lost disk if etcd will not start and the database is visibly not whole, or if its log does not follow on from a usable snapshot.
Between equal logs, the plan prefers one that starts.

Failing to start is not enough by itself. A full disk does that too, and passing over its log while another disk is rewound would lose a saved entry.
So a log that is strictly the furthest, with a database that looks whole and that etcd cannot open, still needs its operator to delete it.

**Tests.** The first two of `tests/bugs/ledger/test_recovery_gaps.py`, and two plans in `tests/ledger/test_recovery.py`.

**Cost.** None, but for one failed plan of about 5 s.
