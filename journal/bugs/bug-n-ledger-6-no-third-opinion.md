# N-ledger-6: one rotten database can need operators

**Status: fixed.**

**Found by** an independent review, with random faults.

**How it showed.** In [a review's random faults](bug-l11-one-bad-disk.md), one database rotted while the third replica was joining, or had just missed a snapshot before a restart. The ledger gave no wrong reply, and stayed shut.

**Cause.** The two that are left differ, and the third has no database of its own by which to tell which is right. Every replica that restarts joins afresh, so one bad disk is enough.

**Fix, for a joiner.** It does have a database: the one that it set aside. If the other two differ, it takes that back and arbitrates as its old self.

**Why that is safe.** It does so only while its old self is still a voter. Its new self has then never been one, so no commit has counted on it. All is as if the joiner had been killed just before it set its data aside, which could always happen.
The note that tells a copied database from its own goes with the data, so a copy is still no arbiter.

**Tests,** in `tests/ledger/test_comparison.py`: `test_one_rotten_database_is_survived_while_the_third_joins`, `test_a_database_that_rots_during_a_join_is_outvoted_by_the_joiners_old_self` and `test_a_copy_that_was_set_aside_does_not_come_back_as_an_arbiter`.

**Cost.** One more comparison, in that case only.

**Still open** is a third replica that cannot catch up from the log. It is over 5,000 entries behind, or missed a snapshot before the others restarted, or has begun its join twice, which discards the old data.
`test_one_rotten_database_is_survived_while_the_third_is_far_behind` is expected to fail. Two databases without checksums cannot say which is right. These were weighed on paper:

| Way | Why not |
|---|---|
| A checksum in each value | It shows no missing key or page, and no write that the rotten one applied wrongly |
| Check the keys that differ against the logs | A log holds only the latest entries, and most keys are older |
| Check them against the third's old database | A key may have changed since, so matching the old value proves nothing |

[The runbook](../../docs/guides/runbook.md) has the operators' steps, and `test_without_a_third_opinion_the_two_wait_for_an_operator` follows them on real replicas. They lose nothing if the operators know which disk is bad. If not, they restore a backup.

**An independent review** followed the taking back after a stand-in, an interrupted promotion and a crash at each step, on paper. It happens only after both others have committed without the joiner, so they hold all that it had.
On real replicas under writes, it killed all three just as the joiner found the difference, and none of 611 confirmed writes was lost. With a rewound old self beside the rotten database, the ledger waited for operators.

**An independent review** followed the taking back through a stand-in, an interrupted promotion and a crash between its steps, on paper, and found no loss. If the copy's note is dropped, the damaged value is served and the test fails.

## In protocol 7

**The third of those ways works after all,** since each record bears the revision of its write. A copy that two databases match checks that every record as old as its last checked database is in that too. It then asks the one that differs for the digest and number of its records of that age. If the number is the same and the digest is not, three disks contradict one. That one counts as a bad disk, and two matches will do (`ledger/replica/hindsight.py`).
To let any two outvote one would be simpler, but two disks that rot alike would then win. `test_two_that_rot_alike_do_not_outvote_the_third_by_two_copies` guards that.

**Tests.** The former expected failure, `test_one_rotten_database_is_survived_while_two_are_far_behind`, read once, within 5 s of the first comparison. It now waits until all five serve the true value, and requires that only the rotten one gave way. Its old steps are in `test_a_record_that_two_have_missed_rots_in_a_third`, which is expected to fail.

**Cost.** In that state only, each copy reads two whole databases at each comparison, and the one that differs reads its own.

**Still open:** damage to a newer record, damage that changes the number of records, and a ledger of three seats.

**Since 0.7.0** etcd is gone, and this with it. [The switch](../decisions/the-switch.md#the-known-bugs) names the test that now passes.
