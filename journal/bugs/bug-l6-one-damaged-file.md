# L6: one damaged database or snapshot kept the ledger down

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** After a power cut, the replica with the furthest log had its database zeroed or cut short, and the same plan failed for ever.
With its snapshot damaged instead, all three waited for an operator.

**Cause.** The plan always started the furthest log. And without its snapshot, `read_log` took the few later changes for the whole membership, so the two sound disks looked like strangers.

**Fix.** A replica counts as the one lost disk if etcd will not start and the database is not whole, or if its log does not follow on from a usable snapshot.
Between equal logs, the plan prefers one that starts.

Failing to start is not enough by itself. A full disk does that too, and passing over its log while another disk is rewound would lose a saved entry.

**Tests.** The first two of `tests/bugs/ledger/test_recovery_gaps.py`, and two plans in `tests/ledger/test_recovery.py`.

**Cost.** None, but for one failed plan of about 5 s.

**An independent review** emptied the database under a log that was strictly the furthest, as a leader's usually is, and the ledger stayed down. etcd had made a new database, which looked whole.
Now a log that has a snapshot and no database counts as lost, before etcd is started.

**An old database, or one with a damaged page,** still kept the ledger down after that, since only the file's head was looked at.
Now, once etcd has failed to start, `replica/database.py` walks every page, decodes what etcd would, and checks that the database reaches the log's snapshot.
`test_a_database_that_is_behind_the_furthest_logs_snapshot_is_survived` has these cases. `test_no_sound_database_is_taken_for_a_damaged_one`, in `tests/ledger/test_supervisor.py`, guards the other side.

We spoilt a real database 120 times, by a zeroed page or sector, a page of noise or flipped bits. etcd failed on 88, and the walk missed 3, all of flipped bits.
With two more checks it missed none of the 53 on which etcd failed in 120 further trials of flipped bits. It is not proved complete, so the runbook keeps its remedy for a replica that fails at every start.

**A second independent review** flipped one bit of the index that a database says it has applied. etcd started, voted and skipped every entry, so it never counted as failed, and the ledger stayed down with no word in any log.
Now a replica that did not commit, and whose database is over 1,000 entries ahead of its log, counts as the lost disk. That takes one failed plan, of a minute.
The test is `test_a_database_that_claims_to_be_far_ahead_of_its_log_is_survived`, in `tests/ledger/test_comparison.py`.
