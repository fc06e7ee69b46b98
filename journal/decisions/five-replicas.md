# Five replicas, and less cleverness

**Status: overturned.** See [the switch: the product on seven seats](the-switch.md).

**The problem.** A confirmed write was on two disks of three. With one rewound and one wiped, the ledger served again within 3 s without it, in three runs of three (N-ledger-10).
We had tried to make two copies survive that: a search past a log's damage, a way to cut logs, a note of the last commit twice a second, and a parser of etcd's database.
Each closed some cases, and made one bad disk need operators in others (L11). With one machine gone, any restart stopped the ledger (L8).

## Options

| Option | Result |
|---|---|
| More forensics on three disks | If one disk is wiped and the other rewound, all three are just as if the write had never been made |
| **Five etcds** | Chosen. A write is on three disks, so nobody need find out what a bad disk once held |
| [Signed rows in five SQLite files](signed-rows.md) | Passed the same faults as a sketch. Rejected, since the replication would be our own |

Five plain etcds are not enough. `signed-rows/five_etcds.py` ran each of these three times, and [the rules](../../docs/protocol/ledger.md) follow from them.

| Trial | Result | So |
|---|---|---|
| One disk rewound, and a recovery from three reports | write lost | |
| Two rewound, and four reports | write lost | all five report |
| Two rewound, and five reports | kept | |
| One bit flipped in a key | a spent token was admitted again | witnesses stay |
| Two joins die between removal and promotion | two machines of five confirmed a write | a reply counts seats, not etcd's voters |

## Choices within it

**Who starts after a total stop.** With three, the furthest log started with one helper, so that every majority included it. With five that would be two helpers, and if one of those three databases is rotten, no three match.
So every sound disk starts. But then two rewound disks and one that lags could elect each other while the furthest is still loading.
Until its first commit, each replica's peer gate therefore admits only the furthest. `test_the_rewound_cannot_elect_one_another_while_the_furthest_loads` shows that case.

**A join keeps the old data.** There is a folder for each of the two peer addresses, and a join fills the spare one. That replaced setting data aside, taking it back, and a note that it had been handed over.
The old vote is removed before the new one is added. The other order has six voters for a moment, and with two bad disks it cannot survive the joiner's death.

**A copy is no second opinion,** so it counts only once others have matched it. etcd will not hash a learner's database, so that check comes after the promotion.
A copy that is unmatched at a restart is given up. The others committed all that it holds without it, so it is not a bad disk. That proved true [only of the first copy](../runs/breaking-five-replicas.md).

**One way to find damage.** A witness that disagrees used to start a vote of its own. Now it only makes the replica compare hashes, as it does at every start.

**etcd's quota is off.** It goes by the file's size, which never falls. From 3.5.33 it also counts nested puts, and its alarm refuses the very writes that shed a key. We considered raising it and disarming the alarm after each fold, which leaves a moment in which votes are refused. With the gate's own limit the alarm cannot arise.
An alarm left by 0.4.0 is disarmed, and followers defragment. Only 3.4.23 was run: the newest etcd in conda-forge was 3.4.16.
3.5 before 3.5.20 is still accepted. Its fault with promotions shows only on a move to 3.6, which we refuse.

**Elections.** A store repeats a call after a second, and etcd's default election begins after one to two. So the timeout is now 0.7 s, and the second try finds a leader.

## Wrong guesses

- *"If fewer than three databases are left, the missing ones were the bad disks, so a copy need only match the rest."* A rotten leader and its copy can go on committing probes until the only sound replica is far behind too. An old test of three replicas showed that on paper. One original now suffices only if the bad disks are known.
- *"A copy always needs three matches."* The first random run stopped on that, in its second round: two databases rotted, beside a join that had died unseated. One rotten replica was outvoted, and then the two sound ones could never vouch for its copy. Each disk that is known to be bad now lowers the number by one, down to two.
- *"A replica with no log has a bad disk."* One that stood in, and restarted before it had a log, then counted as wiped. Every joiner's folder is now marked as a copy from the start.
- *"The bytes in use fall when records are deleted."* They fall only at a later write, and a full ledger refused those, so it stayed full. Its gates now write a key of their own meanwhile.
- The first simulated schedules for five did not catch supervisors that take the others' agreement for granted. They crashed one at a time, and so seldom reached a recovery.

## Trials

`python -m tests.support.ledger_trials` runs them on real processes, with four ledgers on seven cores of an AMD EPYC, and each disk in memory. Two gateways race for every token, and offer spent ones again.

**Every pair of disk faults.** One of the two is the leader's. Before a total stop, the last writes are on just three disks, and two of those go bad. Both flipped bits in databases are in the same key.
None of 19,027 confirmed charges was lost or doubled, and no operator acted. Three bad disks stopped the ledger, which named them. An earlier run, before the fixes above, also passed all 31.
The figures are the seconds until it had served more charges, and until all five were equal again. For the second, the trial brings the hourly comparison forward.

| Faults | While the others run | After a total stop |
|---|---|---|
| wiped + wiped | 1.9, 17.3 | 6.7, 21.6 |
| wiped + rewound | 2.0, 19.1 | 6.2, 13.9 |
| wiped + log bit | 1.9, 12.5 | 5.9, 20.0 |
| wiped + database bit | 1.0, 12.8 | 10.6, 24.4 |
| wiped + full | 2.6, 7.2 | 6.3, 14.6 |
| rewound + rewound | 2.3, 13.3 | 5.5, 7.1 |
| rewound + log bit | 2.3, 5.7 | 6.0, 13.0 |
| rewound + database bit | 2.0, 18.8 | 5.9, 13.8 |
| rewound + full | 2.0, 19.3 | 6.1, 16.2 |
| log bit + log bit | 1.9, 12.6 | 9.6, 21.6 |
| log bit + database bit | 1.8, 12.0 | 7.3, 15.0 |
| log bit + full | 3.1, 5.8 | 7.3, 22.8 |
| database bit + database bit | 1.9, 11.8 | 7.7, 18.3 |
| database bit + full | 2.0, 7.5 | 4.3, 8.1 |
| full + full | 2.3, 12.7 | 5.5, 10.3 |

**Random faults.** A round has one or two bad disks, and four kills, pauses, cuts or dying joins, in any order.

| Run | Rounds that ended | Outcome |
|---|---|---|
| First | 12 | The second round of one ledger never served again, as told above. Stopped for the fix |
| Second | 40 | All passed, but on cores so crowded that few joins got as far as their death. Stopped for the fix of stand-ins |
| Third | 200 | All passed, with no operator. None of 115,718 charges was lost or doubled, and none of 16,110 reads was stale |

The third had 337 bad disks and 80 total stops. Of 85 joins that were meant to die half way, 35 got that far, and 16 of those had given up their vote. The rest were killed while they waited.
It wrote a batch every 0.3 s, where the first two wrote every 0.1 s.

| | Before | Now |
|---|---|---|
| Idle cores, three seats | 0.24 to 0.26 | |
| Idle cores, five seats | 0.46 to 0.48 | 0.24 to 0.27, and 0.23 to 0.30 in another run |
| The longest batch after the leader's death | 1.1 to 2.3 s | a median of 1.18 s in 15, and at most 1.33 s |
| Lines in `ledger/replica/` | 2,328 | 2,119 |

The idle cost fell through rarer probes and heartbeats, and no notes of commits. We did not measure those apart.

## What it costs

- Two more groups see every token's record, and each reply asks four witnesses instead of two. Plain etcd saved 22,300 to 25,900 batched writes a second with five members, and 30,500 to 38,200 with three.
- A total stop waits for five machines instead of three, and a write-off needs every survivor's operator.
- Three seats lose two conveniences. A write-off beside a wiped disk is two bad disks, and now stops the ledger. After a total stop, a replica that is rewound far while another is far behind needs an operator to empty it.
- With three seats, a rewound disk beside a damaged log can now lose a write that the notes of commits would have caught. `status` reports a ledger of fewer than five as a problem.

## Still open

- **N-ledger-6,** with two replicas far behind beside a rotten database. The two that agree could be the two bad disks. A joiner that dies in the moment between giving up its data and having its copy checked counts as one of those. To trust the two would end the wait, but would serve damage if two disks ever rotted alike.
- **L12.** A replica that is behind votes in a recovery, though only for the furthest log. To avoid that takes a forced new cluster, in which every database is a copy of one.
- **L9.** Nothing here changed who can pass for a replica.
