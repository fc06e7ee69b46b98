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

**An independent review** emptied the database under a log that was strictly the furthest, as a leader's usually is, and the ledger stayed down. etcd had made a new database, which looked whole.
Now a log that has a snapshot and no database counts as lost, before etcd is started. An old database under such a log still needs its operator.
`test_a_database_that_is_behind_the_furthest_logs_snapshot_is_survived` has both cases, the second as an expected failure.
