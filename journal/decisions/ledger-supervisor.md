# No replica believes its own disk

**Status: overturned.** See [the switch: the product on seven seats](the-switch.md).

**The problem.** Raft assumes that a disk remembers. Ours belong to small groups, who will restore
backups and reinstall machines. Let A and B save a charge while C is down; then A goes down, and B
returns from a backup beside C. Plain etcd elects one of them and charges the token again, which
`test_plain_etcd_charges_a_token_twice` shows on real processes. Nothing on B's disk says that it is old.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A counter kept beside the data | it is restored with the data |
| `--force-new-cluster` on the best replica | it drops entries that this replica does not know to be committed, and some were acknowledged |
| Start etcd alone, and ask it about its log and members | while it replays its log it reports past memberships, so the best replica could be passed over |
| Copy the best log to a second replica before either starts | it means rewriting member ids and checksums inside etcd's files; we only read them |
| A coordinator that orders the others to stop and start | two coordinators, or one late order, need ballots and a fence on every command |
| **Supervisors publish reports, and each decides for itself** | chosen |

If the other two commit without it, a returning replica sets its data aside, joins as a learner under a
new id, and is promoted once it has reached a fresh revision. Otherwise all three stop, agree on each
other's tickets, and start the furthest log with one helper. The third then joins as a learner.

**Why nothing is lost.** A saved entry is on two disks, so with one bad disk it is still on one, and so
in the furthest log. Only two replicas run, every majority of them includes that log, and Raft lets it
vote for nobody who is behind it. The third stays stopped until those two have committed, which means
that the helper has caught up. If two disks are visibly lost, nobody starts until operators say so.

**Why it is fenced.** A supervisor agrees once for each ticket, and draws a ticket only with its etcd
stopped. So a newer plan cannot exist while anyone could still act on an older one.

**The helper votes before it has caught up.** With one good log, that cannot be avoided: etcd copies
entries only from a leader, a leader needs two votes, and changing the members needs a commit. The
ways round are the two that the table rejects. The vote is harmless, because a forgetful voter can do
only two things wrong.

- *Elect a log that lacks a saved entry.* Only two replicas run, so every winner has the furthest
  log's vote, and that log gives none to a candidate behind it. The helper's vote decides when there
  is a leader, and never which log leads.
- *Vote twice in a term.* Whoever else it once voted for is stopped, and comes back only as a new
  member with no data, or after a new comparison of logs. Entries that such a leader wrote are either
  in the furthest log, or were never saved.

Nor does it answer early. Every read and write passes through the log, and the helper can acknowledge
an entry only once it has all before it. So the first commit shows that it has caught up.

## A second try at that vote

The rule is that a node with an old or empty disk catches up before it votes. So we asked again whether the helper could be given the best
one's state while every etcd is stopped. Three plain etcd 3.4.23 on loopback took about 450 writes a second, and were all killed at once, 20 times.
We then searched the furthest replica's database for each acknowledged key.

| Way | What happened |
|---|---|
| Restore all three from that database, as `etcdctl snapshot restore` does | It lacked 5 to 46 acknowledged writes, in every run. They were only in the log |
| First let that replica replay its log alone | It still lacked 1 or 2, in every run. Nor would it answer a client without a leader (tried once) |
| Copy its whole folder to the helper | Both then have one member's id, and nothing commits (tried once) |
| Copy the database, and keep the helper's log | On paper: votes go by the log, so the helper is as far behind as before |
| Add the helper as a learner | On paper: that is an entry, which needs a majority |
| Let a throwaway etcd cast the second vote | On paper: it is an empty voter by another name, and what it acknowledged is thrown away with it |
| Apply the log's tail to the snapshot ourselves | On paper: a second copy of etcd's state machine, and a new cluster, whose logs cannot be compared with those of a disk rewound to the old one |
| Wait for an operator unless two logs are equal | On paper: it keeps the letter of the rule by staying down, and the operator has no better tool |

**A wrong guess** was that the second way would do for a leader's disk. But etcd writes down that an entry is committed only later, with another, so
even the leader's disk does not know that its last acknowledged write is saved. Only an election settles that. Every way that avoids the
helper's vote must therefore drop the tail or forge it, and would lose a saved entry without any further crash. We built none.

The gap is narrower than we had written. A helper whose log is level with the best has nothing to catch up on, and in all 20 runs the two
furthest were level; with delay between replicas, expect it to lag by the entries in flight. A wiped or rewound disk beside two sound ones
is passed over, and joins as a learner. It votes early only if a second replica is worse off still: further behind, halfway through
joining, unable to start, or written off.

## Measurements

Each fault 20 times, on two cores, while two gateways race for up to 400 tokens a second and offer spent
ones again: `python -m tests.support.ledger_faults 20 400`. No charge, payout or draw was lost or doubled.
A pause is a gap of over half a second between acknowledged charges.

| Fault | Charges | Pauses |
|---|---|---|
| leader killed | 27,528 | 1.1 to 2.3 s |
| leader frozen | 3,866 | 1.1 to 3.2 s |
| leader cut off | 11,345 | 1.1 to 3.2 s |
| leader wiped | 8,650 | 1.1 to 3.2 s |
| a replica rewound | 20,337 | 7 of 1.0 to 2.3 s |
| all killed | 18,044 | 1.8 to 3.4 s |
| all killed, and the leader wiped | 13,530 | 1.9 to 2.7 s |
| two restarted | 14,233 | 5.4 to 7.2 s; the third first waits 4 s for an election |
| all killed, then three more kills within 9 s | 21,214 | up to 11.7 s |

On four virtual machines of one core, 20 ms apart, with `blindpair bench ledger` on the fourth. Their
network is tunnelled and their processors vary, so take the times as rough. A power cut there drops
every write that was not synced.

| Faults in one run | Charges | Lost, doubled | Pauses |
|---|---|---|---|
| 7 partitions of 8 to 10 s: each replica alone, one way only, all apart, the client with a minority, the client alone | 10,970 | 0, 0 | at most 2.5 s with a majority in reach; otherwise until 1 s after the healing |
| power cut to each replica, then 6 times to all (twice with a disk wiped too), for 2 to 3 s | 37,953 | 0, 0 | at most 1.6 s for one; 5.3 to 6.0 s for all |

As a control, etcd was told not to sync. The first power cut then lost acknowledged grants, and the load failed.

A new ledger serves 0.9 s after it is started, on two cores. With 510,000 tokens on record (175 MB),
a replica rejoined in 8.3 s; after all were killed the ledger served again in 5.2 s, of which reading
a log is 0.4 s.

## Wrong guesses

- "If both others are running, join them" was first tested before the plan. At founding, the slowest
  replica then had itself removed and added again. It was safe, but start-up took 2.6 s.
- The first simulation of the supervisors passed even with the agreement removed. It had no lost disks
  and no joins, and the danger needs both: a running replica's stale report must come to look the worst.
  With them, supervisors that skip the agreement lose an entry in 2,238 of 20,000 schedules, and the real
  ones in none. That mutant is now a test.

[Later](../bugs/bug-l11-one-bad-disk.md), the replicas came to compare their databases as well as their logs.

## Still open

- In a recovery, a saved entry may have only one copy until the helper has caught up.
- Two rewound disks cannot be detected. Nor is one bad disk survived in the moment in which a learner
  has been promoted and does not know it: its log is passed over, and may hold the only good copy.
- With one machine gone, a restart of a second stops the ledger until operators act. From the outside,
  that is exactly the double-charge case.
- Every restart copies the whole ledger, and needs both others until it is done.
- There must be exactly three replicas. Only etcd 3.4.23 has been run.
