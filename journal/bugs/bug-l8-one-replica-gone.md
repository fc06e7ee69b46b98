# L8: with one replica gone, a restart stops the ledger, and two remedies failed

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e. It was known before, at least in part.

**Partly fixed.** It showed in three ways.

**Cause.** A replica that restarts cannot know that its own disk is not old, and founding needed all three.

| Case | Now |
|---|---|
| With one replica's group gone for good, no backup could be restored. Founding needed all three, and an amendment needs a ledger | **Fixed.** Two replicas that never served found the ledger once both have written the third off. `test_a_backup_can_be_restored_while_one_group_is_gone_for_good`, in `tests/bugs/ledger/test_office.py` |
| A second replica restarts while one has long been gone, and the ledger waits for a write-off | **Open.** From outside, that is the very case in which a token is charged twice. Removing a silent replica automatically can lose a saved write with one bad disk, as an independent review showed, so we did not build it |
| A replica is lost for good while another has given up its vote to rejoin, and a write-off does nothing | **Mostly fixed.** A joiner copies as a learner beside its old self, whose seat it can stand in for after a write-off. It removes that voter only just before its own promotion. `test_a_write_off_works_if_the_replica_was_lost_while_another_rejoined` |
| The same, while a newcomer copies the ledger. It had no old self to stand in for | **Fixed.** Before it copies, it moves the leaver's seat to its own spare address. `test_a_write_off_works_if_the_replica_was_lost_while_a_newcomer_copied` |

**Why the move is safe.** No voter is added or removed. Both others have reported to the newcomer, so both know the amendment and refuse the leaver, and both have committed without it. The newcomer is then just like a replica that rejoins with an empty disk.

What remains of the third case is the moment between those two entries, which was the whole time of the copy.
One voter of two is then left, and changing the voters needs a commit. The other order would leave two of four, and etcd offers no way to swap two members in one entry.
A new server under the lost one's name stands in for it, and nothing is lost: `test_a_new_server_does_for_a_replica_that_was_lost_as_another_took_its_vote`. The runbook used to send operators straight to a backup, which they now need only if that name is gone too.
We weighed two more ways on paper, and built neither.
The rejoining replica could take the lost voter's id, but etcd sends a snapshot to the lost one's address.
A forced new cluster leaves everything on one disk, whose term then rises unaided, so that logs can no longer be compared.

Since [L11](bug-l11-one-bad-disk.md), a replica that has fallen far behind counts as one that has restarted.

The open cases' tests are expected failures in `tests/bugs/ledger/test_recovery_gaps.py`. `test_operators_can_write_off_a_replica_that_is_gone`, in `tests/ledger/test_supervisor.py`, follows the runbook for the second case.

**Cost.** If both survivors were rewound to before they first served, a write-off now founds an empty ledger. The runbook already forbids a write-off when two have lost their data.

**An independent review** read the founding by two, and found no way for a replica that has served to take part with its own disk.
A second read the new order of a join. No voter is removed but by its own replica or its successor, after both others have committed, and no cluster is forced.

**An independent review** found, on paper, no loss by the move, also across a second amendment. One step of the argument above is too quick: the gates refuse only the leaver's own dials, so one that keeps running can vote until the move.
But it is no witness, so each confirmed write is on both others even then.
A third left the leaver running and unaware of the amendment, once as leader and once not. It paused one replica under writes, and then lost and wrote off the other while the newcomer copied. None of 259 confirmed writes was lost: each needs a witness, and the leaver is none.
Like every write-off, this one trusts the disk that is left.

**Closed in 0.5.0** by [five replicas](../decisions/five-replicas.md).
