# U-ledger-3: a replica that stood in became a learner, and served nobody for a minute

**Status: fixed.**

**Found by** CI, in one run of `test_two_rotten_databases_are_survived_beside_a_join_that_has_died`.

**How it showed.** Four replicas served again, and the fifth logged `stand_in` and then nothing. Its log on disk had every entry, and named it as the learner. It would have joined when its patience ran out, after 60 s or more. Nothing was lost.

**Cause.** A replica stands in at the address that the furthest replica's etcd lists as a voter's. But etcd answers while it replays its log, so it lists every membership since its last snapshot, in turn.
The fifth replica saw its first self there, which had been removed. Two joins had died since, and the second had left a learner at that same address. Its etcd asked a moment later, and became that learner. Nothing promotes a learner but a join.

**Fix.** A replica stands in only for a member that the furthest log names in the plan. No id is used twice, and no voter becomes a learner again, so every past list is harmless.
The other ways to start were read for the same mistake. They take the members from a log on disk, or from a replica that has just committed.

**Test.** `test_nobody_stands_in_for_a_voter_that_the_furthest_only_lists_…` gives that replica the founders' list. Without the fix it ended as the learner, as in CI. The test that found it is unchanged.

**Cost.** None.

**Runs since.** Both tests passed nine times of nine. The storm played 100 rounds, on seeds 271096 to 271105, and kept every confirmed charge. Those after them were stopped for want of time.
