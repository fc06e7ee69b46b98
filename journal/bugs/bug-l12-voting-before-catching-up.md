# L12: after a restart of all, a replica votes before it has caught up

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**Showed.** In the plan for a restart. It lost nothing in any run, since only the furthest log can be elected.

**Cause.** When no majority runs, a replica with an old log is started as a voter, to make one with the furthest.

**Test.** `test_a_replica_with_an_old_log_is_not_started_as_a_voter`, in `tests/bugs/ledger/test_recovery_gaps.py`.

**An attempt that failed.** While all are stopped, copy the furthest replica's files to the helper, and rewrite the log's member id and checksums. `python -m tests.support.log_copy 10` does that to real replicas, from outside their supervisors.

| Run | Outcome |
|---|---|
| Ten kills of all under load, with sound disks | 2,368 charges, none lost or doubled |
| One flipped bit in the furthest database, without the copy | The saved value was served |
| The same, with the copy | **The damaged value was served** |

The copy is [a witness for its original](bug-l11-one-bad-disk.md). Keeping the helper's old data until the two commit does not help, since they do commit. So one bad disk would lose a confirmed write, and the supervisors do not copy.

**Open.** Two more ways were weighed on paper.

- Append only the missing entries to the helper's log, and keep its database. We see no loss in that. But it serves only a helper that is a little behind: an empty or far older disk needs the database too. And it has the supervisors send logs and write records into etcd's files, to do what Raft does a moment later.
- Force a new cluster. Until a learner caught up, one disk would hold everything.

[The supervisor's note](../decisions/ledger-supervisor.md) argues why the early vote loses nothing.

**Since 0.7.0** etcd is gone, and this with it. [The switch](../decisions/the-switch.md#the-known-bugs) names the test that now passes.
