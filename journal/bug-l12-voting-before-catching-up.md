# L12: after a restart of all, a replica votes before it has caught up

**Showed.** In the plan for a restart. It lost nothing in any run, since only the furthest log can be elected.

**Cause.** When no majority runs, a replica with an old log is started as a voter, to make one with the furthest.

**Test.** `test_a_replica_with_an_old_log_is_not_started_as_a_voter`, in `tests/bugs/ledger/test_recovery_gaps.py`.

**Open.** Not tried. Suggested: copy the furthest replica's files to the lagging one while both are stopped, and keep the old data until the two commit.
Do not force a new cluster: until a learner caught up, one disk would hold everything.
A copy must not then be [a witness for its original](bug-l11-one-bad-disk.md): today the helper keeps its own database, which is what shows that the furthest one is damaged.
