# One state for a replica

**Status: overturned.** See [the switch: the product on seven seats](the-switch.md).

**The problem.** Independent tests of b2b8c582 lost nothing to kills, pauses and cuts. They lost confirmed writes to the supervisor's repairs, in four ways, and kept the ledger down in five more.
What a replica knew of itself lay in seven files and three variables. They were read at different moments, and one step of a join wrote up to three of them.

**The choice.** Each folder of data has one record, which says where its database came from. It is written before etcd starts there, and one write of `peer-port` then makes that folder the replica's.
The supervisor reads the disk once for each ticket, into a `State`. The report, the way back and the next copy's record are functions of that, with no I/O. `tests/ledger/test_state.py` runs them over 588 states, and cuts the power at every step of three copies in a row.

| Option, weighed on paper | Why not |
|---|---|
| One record for the whole replica, which names the folder | A folder that is renamed or put back would part from what is known of it, and a rename and a write would again make one step |
| A new name and format for the record | 0.5.0's index and `never` already mean the same. So most folders need no migration |
| Keep only the last checked database, and not its folder | The last confirmed writes before a kill are only in the log |
| Keep every folder that gives way | A replica that keeps failing would fill its disk |
| Have a joiner checked before it gives up its data | etcd 3.4 lets no learner hash its database |
| A new field in the report, for room | A supervisor of 0.5.0 would take the sender for absent. The others need only know that it cannot start |
| Let the last original vouch for every copy | With one rotten disk, it serves a wrong balance |
| Go back to the kept folders, and drop the leader's later entries | A disk that was rewound to those entries would then be the furthest |
| Kill the etcd of a copy that cannot be checked | It may be the third voter when an original returns, and could not join. `SIGSTOP` keeps its vote for then |

What operators have said, `past` and `written-off`, stays in files of its own, since another process writes those.
