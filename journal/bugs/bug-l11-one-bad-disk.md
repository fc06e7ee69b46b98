# L11: one bad disk erased confirmed writes on all three

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

## A disk from before a restore

**How it showed.** One replica's data was rewound to before a restore. At the next restart of all, its log was the furthest, and the new ledger was discarded.

**Cause.** Every ledger at the same addresses has the same cluster and member ids.

**Fix.** Each ledger has an authority of its own. A replica notes that inside etcd's folder, and data under another counts as a lost disk.

**Test.** `test_a_disk_from_before_a_restore_does_not_displace_the_new_ledger`, in `tests/bugs/ledger/test_recovery_gaps.py`. The fix costs nothing.

## One flipped bit

**How it showed.** The replica with the furthest log had one bit of a key flipped in its database. It answered from that, the third copied it, and after one more restart none had the key.

**Cause.** Only logs were compared, and etcd's database has no checksum.

**Fix.** Replicas compare etcd's hash of their databases, at one revision.

- One that starts from its own disk answers no client until another matches it.
- None gives up its data to join two that differ. It starts from its own disk instead, as their arbiter. Its log may be old, but the other two have just committed without it, so each has every saved entry.
- One that two others outvote stops, and copies theirs.
- A database that the leader has sent is no second opinion. If the other two differ, it stays out, and operators decide.
- Running replicas compare every hour.

Two replicas alone cannot tell which is right, so keeping a joiner's old data, as was first suggested, would only have left the repair to operators.
A checksum in each value would not show a key or a page that is missing.

**Tests.** `test_one_flipped_bit_in_one_database_loses_no_charge` in the same file, and `tests/ledger/test_comparison.py`.

**Cost.** A replica applies no write while it hashes, so its clients move to another for that time. A recovery waits for the hashes: 26 s, with three million tokens on overloaded cores.
If two differ while the third is empty or far behind, a ledger that has restarted stays shut until operators act, where it used to serve what might be wrong.

## Rot under a running etcd

**How it showed.** After the fix above, such a database was still answered from until the next comparison, for up to an hour.
And if the leader sent it to a replica that had fallen far behind, while the third was away, the two outvoted the only sound one.

**An attempt that failed** let the copy serve, and only kept it from outvoting. It knew that it was a copy by its file, in memory, and forgot that when all three restarted.

**Fix.** Every reply now needs [a second replica's word](bug-n-ledger-1-out-of-step.md), and a copy is no second replica.

- One that is sent a database refuses every call from that moment, stops, and joins afresh. So there is one way to copy, and it compares the other two.
- Its log shows that it was sent one, so a restart does not hide that. The other two had gone far beyond it, so its disk does not count as lost.
- A joiner compares the other two again once it has its copy, and only then asks for a vote.

**Tests.** `test_a_database_that_rots_while_it_runs_is_not_answered_from` and `test_a_damaged_database_that_is_sent_while_the_third_is_away_is_not_copied_again`, in `tests/bugs/ledger/test_recovery_gaps.py`.
In `tests/ledger/test_comparison.py`, `test_a_copy_is_no_witness_for_its_original` and `test_a_database_that_rots_after_it_was_compared_is_not_copied`.

**Cost.** A replica that has missed over 5,000 entries may copy the ledger twice, and needs both others for that. If one of them is away, the ledger waits for it or for a write-off, where it used to serve.
Each join has the other two hash twice.

**What is assumed.** One bad disk at a time. In a recovery, the helper may copy the furthest replica unchecked, but only if another disk is the bad one: lost, rewound, or written off.

## Three more ways to copy the damage

**An independent review** ran each with one damaged database. In each, a copy was the witness for its original, and the damaged value was served.

| How it showed | Fix |
|---|---|
| The only sound replica had a full disk. So the plan's helper was the third, which lagged and was sent the damaged database | Unless a disk is lost, the helper is one that can catch up from the log, even if it must wait for room |
| A founder stalled before its first commit, as behind a firewall. It was later sent the leader's database, which it took for its own | A founder's database counts as its own from the founding |
| A replica that is sent a database acknowledges entries until its supervisor looks. The leader took a snapshot among those, and all restarted. The sound replica was now behind that snapshot, and its database was overwritten | The copy reports the index that it was sent. If the helper has that, the furthest replica drops its latest snapshots, and so sends entries. If its log does not reach back, it waits for operators |

**Tests,** in `tests/ledger/test_comparison.py`: `test_a_full_disk_does_not_let_a_damaged_database_be_copied`, `test_a_founder_that_is_sent_a_damaged_database_does_not_vouch_for_it` and `test_entries_that_a_copy_helped_to_commit_cost_no_sound_database`.
The last stalls the supervisor, whose half second is otherwise seldom hit by a snapshot.

**Cost.** With one disk full and another replica far behind or still joining, a recovery waits for room or for a write-off.

The review also found that "far behind" can be very little. A restarted etcd has no entries from before its last snapshot, so an arbiter that just missed one is sent a database, and operators must decide. So must they if the third was still joining. That is [N-ledger-6](bug-n-ledger-6-no-third-opinion.md).

**A further independent review** found that the first of those fixes had brought a hang. If one of the helper's last records was damaged, its etcd refused the log, and every plan chose it again while the third lagged or was joining.
We had such a replica give way, and undid that, since it [could lose a confirmed write](bug-n-ledger-7-a-torn-write-passed-for-damage.md).
The next section has the fix that stayed.

That review also killed all three just after the furthest had dropped its snapshots, and again a second later. Each time its log reached as far as before, and all three came to serve the saved value.

## A helper whose etcd will not start

**Fix.** The helper does not give way: it mends its log. Once etcd has refused a log, the supervisor cuts it before its first unreadable record, as etcd itself does for a torn write. The replica keeps its database, and fetches the rest again.

**Why that is safe.** A report has always told only of the records before that one. So the cut changes no report and no plan, and nothing has to tell damage from a torn write.
What is cut off may be the last copy of a saved entry. So nothing is cut unless the furthest log reaches as far as the damaged one did, and no other disk is lost or written off (`recovery.may_cut_log`).
At first only the second was asked, and an independent review [lost a confirmed write](bug-n-ledger-9-a-cut-beside-an-old-disk.md) beside a rewound disk.

**Tests,** in `tests/ledger/test_comparison.py`: `test_a_helper_whose_etcd_will_not_start_gives_way_to_one_that_lags`, `test_a_write_that_is_cut_from_a_damaged_log_is_kept` and `test_a_damaged_log_is_not_cut_if_it_may_be_the_last_copy`.

**Cost.** One failed plan, of some seconds.

**Still open** are two cases, while the third replica is joining or far behind. One is a damaged log that may have reached furthest: `test_a_helper_whose_very_last_record_is_damaged_gives_way` is expected to fail.
The other is an etcd that will not start though its log and database read as whole.
The supervisors then see the same whether that disk is the bad one, or is sound beside a rotten furthest database. In the second case, going on without it copies the rot to all three, as N-ledger-7 showed. So operators must say which it is.
`test_a_helper_that_will_not_start_on_whole_files_gives_way` is expected to fail, and `test_the_runbook_gets_past_a_helper_that_will_not_start` follows the runbook on real replicas.
Since the fix of [N-ledger-10](bug-n-ledger-10-two-bad-disks.md), a damaged log that did reach furthest needs operators whatever the third replica is doing. The leader's nearly always has, if both others stop first.

**An independent review** found, on paper, no loss by the cut with one bad disk. Without `may_cut_log`, the test of the last copy fails.

## The faults again

`python -m tests.support.ledger_faults ROUNDS 100` has two new faults: kills with one disk wiped, rewound, torn, flipped or zeroed, and full disks.
After the last change to the supervisor, no charge was lost or doubled, and no round needed an operator:

| Faults | Rounds | Charges | Slowest batch |
|---|---|---|---|
| The nine of [the supervisor's note](../decisions/ledger-supervisor.md) | 4 each | 7,790 | 11 s |
| Some killed, and one disk spoilt | 25 | 10,352 | 10 s |
| One to three disks full for up to 15 s, with restarts | 12 | 3,792 | 22 s |

**An independent review** found no schedule, on paper, in which an arbiter's old log loses a saved entry. It found that a database which rots while it runs also [confirms writes alone](bug-n-ledger-1-out-of-step.md).

It also ran the copy that is made while the third replica is away, which is told above.
After the first attempt at that, 12 rounds with one disk spoilt (4,180 charges) and 5 with full disks (2,826) lost and doubled none.

**With witnesses, and after the changes for L6, L7 and L8,** the faults ran again, with a new one that flips bits under a running etcd, half the time with another replica cut off.
No charge was lost or doubled, and no round needed an operator. The machine was overloaded throughout.

| Faults | Rounds | Charges | Slowest batch |
|---|---|---|---|
| The nine | 2 each | 4,569 | 11 s |
| Some killed, and one disk spoilt | 8 | 2,658 | 11 s |
| A running database rots | 4 | 1,819 | 12 s |
| Disks full | 4 | 671 | 17 s |

Just before the last change, 28 more rounds of the last three (10,428 charges) lost and doubled none either.
A ledger had once failed to start under load, and left no logs. Here 68 of 68 were founded, so that is still unexplained.

**The review's own random faults,** `python -m tests.support.ledger_storm SECONDS SEED`, overlap kills, pauses and partitions with one disk wiped, rewound, torn, rotten or replaced, and check every reply. They fill no disk.
Before its fixes, three runs gave no wrong reply, but each ended with the ledger down: two waited for operators over a rotten database, as told above, and one found [a hole in L7](bug-l7-replacing-a-replica.md). So the trial now follows the runbook when a replica asks for that.
After them, seeds 3 and 4 ran for 230 s each, with 8,945 writes and 5,332 reads. None was lost, doubled, stale or damaged, and no operator was needed.

**After the cut of a damaged log,** and the changes for N-ledger-6, L8 and N-ledger-8, no charge was lost or doubled, and no round needed an operator. The last two rows also had the changes for N-gate-2. The cores were overloaded.

| Faults | Rounds | Charges | Slowest batch |
|---|---|---|---|
| The nine | 2 each | 4,667 | 10 s |
| Some killed, and one disk wiped, rewound, torn, flipped or zeroed | 16 | 5,589 | 16 s |
| A running database rots | 6 | 2,905 | 18 s |
| Disks full | 6 | 1,742 | 20 s |
| A log is damaged during a join, which is new | 12 | 3,997 | 20 s |
| One rewound; all killed and one wiped; one disk spoilt; disks full | 5 each | 5,137 | 13 s |

The overlapping faults ran for 200 s with seed 5, and none of 5,322 writes and 3,219 reads was lost, doubled, stale or damaged.

**Closed in 0.5.0** by [five replicas](../decisions/five-replicas.md).
