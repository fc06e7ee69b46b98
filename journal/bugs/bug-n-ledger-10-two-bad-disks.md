# N-ledger-10: a rewound disk beside a damaged log lost a confirmed write (open if no note of it is left)

**Status: fixed.**

**Found by** an independent review.

**Showed.** In the independent review that found [N-ledger-9](bug-n-ledger-9-a-cut-beside-an-old-disk.md). Two replicas save a write while the third is away, and then both stop. One comes back from a backup, and an earlier record of the other's log is damaged.
The ledger started by itself, and said that the key was absent. A second review rewound the disk to just after the damaged record, and lost the write on real replicas in three runs of three. A charge that is lost lets its token be spent again.

**Cause.** A supervisor reported its log only as far as it can be read, and none can tell that its disk is old. So the rewound log passed for the furthest, and started with the third. The damaged replica then joined them, and set its data aside.

**Fix.** Each report also gives the furthest entry past the damage (`wal.reach_past_damage`). Unless the plan's furthest log reaches as far, all three wait for operators, and [the runbook](../../docs/guides/runbook.md#a-ledger-replica-is-lost) has the way on.

- Each record stores the running checksum, so the next can be checked from it. Each gives its length twice, so the search finds its way past a damaged length. An entry that fails its checksum counts as one past the entry before it.
- A power cut can leave blank sectors before written ones. Those were never synced, so never confirmed, and do not count. A blank sector is damage only if the database has applied a later entry, or if an entry, a state and a further record follow it with no frame missing. etcd syncs before either.
- The rule only ever forbids a start. A replica that lies could already stop the ledger, by claiming the furthest log and not starting it.

**Tests.** `test_a_rewound_disk_beside_a_damaged_log_loses_no_write`, in `tests/ledger/test_comparison.py`, damages a value, a length or a sector on real replicas. Without the rule, all three cases said that the key was absent.
`test_the_runbook_gets_past_a_damaged_log_that_went_furthest` follows the way out. `tests/ledger/test_recovery.py` flips a segment's bits, and tears a write in every way.
Of 3,000 bits flipped in a real log, 2,714 gave its last entry exactly, 284 left it readable, and 2 hid that entry. None invented a later one.
Under load, six rounds with one disk spoilt and three with a log damaged during a join lost and doubled none of 2,745 charges. One of those three stood still for 68 s: that trial follows the runbook after a minute.

Two older tests wait for a replica to start its damaged log and not cut it, which no plan now gets to: `test_a_damaged_log_is_not_cut_if_it_may_be_the_last_copy` and `test_a_damaged_log_is_not_cut_beside_an_old_disk`.
Their replicas now leave the new field empty. Their steps and assertions are the same, so they still test the cut alone.

**Cost.** One damaged log stops a recovery until operators act, if it was strictly the longest, though both other disks are sound. We froze three replicas 300 times at 100 tokens a second, and one log was the longest 20 times.
So about one flipped bit in 45 does that, if all three then stop at the same instant. An earlier measurement gave one in 20, and an idle ledger had a longest log once in 300 freezes.
**If the leader stops last, it is one in 3:** any that is in the leader's log. That is the usual way into a recovery, as when both followers restart. The leader appends its own probes until it steps down, so its log is nearly always the longest.
An independent review flipped an old bit there and restarted both followers. All three waited in four runs of four, where the older code served again within 7 s. While the other two serve, nothing waits.
Every stop reads the log once more, which took 0.08 s for 44 MB, beside 0.14 s for the first reading. Reports have a new field.
A writer can put false records in a value. They count only if that value's own frame is damaged on a bad disk, and can then cost a wait, but no data.

**An independent review** found that they at first also counted after a torn write. A gateway planted them, and a power cut was imitated that lost their entry's first page on two replicas. All three waited, with no way out in the runbook, where the older code served.
Hence the words "with no frame missing" above, and `test_no_value_makes_a_torn_write_pass_for_damage`. A false index could also pass 64 bits, so that the report could not be sent: `test_a_false_index_past_the_damage_still_fits_in_a_report`.
The stall of 68 s is L11's older wait: without the rule, a longest log that is damaged during a join stops the ledger too.

**Why the cost is not smaller.** Nothing proves that the last entry was unconfirmed: etcd does not sync its commit index, and the other disks' word is what is in doubt.
To use the damaged log's later entries, we would have to fetch the missing record and rewrite etcd's files. That was not built.

## A log whose end is gone

**Showed.** This entry used to say that no fix exists then, since the disks are as if the write had never been made. An independent review at c716e7fc showed that to be wrong: the damaged replica's database still had the write.
Beside a rewound disk, it lost the write on real replicas with the log's end zeroed, with the log cut short, and with the file deleted. So it did with one bit flipped in an early record's kind, which no checksum covers.

**Fix.** Every 0.5 s, a supervisor that serves notes the term and index of the last entry that its etcd has applied. The note is a file beside the log, and goes into its report.
If the furthest log ends before any such entry, all three say `CommitMissing`, and wait for operators (`recovery.lacks_a_commit`). The rule only ever forbids a start.

- An applied entry was committed, so two disks synced it. With one bad disk, or after a power cut, the furthest log still has it.
- The note has a checksum, which also covers the ledger's authority. A damaged or torn note counts as none, and so does one from before a restore. A rewound note is still true.
- The rule is off while a replica reports that it was sent a database. That replica has given up its log, so one bad disk could hold the only copy of entries that it helped to commit. None of those was confirmed, since a copy is no witness.

**Why not the database's own index,** as the review suggested. It has no checksum, so one flipped bit in it would look just like a log whose end is gone, and one bad disk would need operators.
In etcd 3.4 it also has no term, so a deposed leader's longer log would hide the loss. And the note outlasts a ruined database or snapshot.

**Tests,** in `tests/ledger/test_comparison.py`, on real replicas. `test_a_rewound_disk_beside_a_log_whose_end_is_gone_loses_no_write` has the review's four cases, and one in which the database is gone too. It then puts the later disk back, as the runbook says.
`test_a_new_ledger_gets_past_a_missing_commit` takes the other way out. Without the rule, all six said that the key was absent. The review's own script now waits in its four cases, and keeps the write by itself if only one disk is bad.
`test_a_noted_commit_does_not_make_one_bad_disk_need_operators` guards that side, and `tests/ledger/test_recovery.py` flips every bit of a note.
The three older tests with two bad disks now run replicas that report no note. Their steps and assertions are the same, so each still tests its own rule.

**Cost.** Each replica makes two more status calls and two more syncs a second, of 48 bytes, off the path of any request. Reports have another new field.
If two disks have lost a committed entry, the ledger now waits even if that was only a probe. A replica that is written off or replaced counts as one of the two. Operators must then find a later disk, or restore a backup, which voids every token.
With one bad disk, we know of one such moment, on paper: the only other copy is with [a learner that has not heard of its promotion](../decisions/ledger-supervisor.md#still-open). The plan used to drop that entry.

## What is still open

It takes two bad disks at once, and [the promise](../../docs/PROMISES.md) is for one. Each case also needs the damaged log to show nothing: its end is gone or looks torn, its last entry's frame or a record's kind is damaged, or its database or snapshot is ruined.

- **The note is gone too,** as on a wiped disk beside a rewound one. If nothing of etcd's is left either, no fix exists: the disks are then as one wiped disk leaves them, had the write never been made. If only the note is damaged, the database may still show the write. To use that was not tried, for the reason above.
- **The note is too old.** The write was made after the last note, so in the last half second or so, and the rewound disk or the third still reaches that note. The database may show such a write too. A note before every reply would close this, at one more sync for each write. That was not tried.
- **The third replica had just been sent a database,** so that the rule is off. To tell confirmed entries from the copy's was not tried.

`test_no_plan_starts_without_a_write_that_two_replicas_saved`, in `tests/ledger/test_recovery.py`, has a case for each, which is expected to fail.

**An independent review of the note** spoilt one disk in 44 rounds under load, through elections and joins. None of 2,804 confirmed writes was lost, and no round waited for operators. It ran only etcd 3.4.
It found the three older tests that hide the note as strict as before, and so did another for the two that leave the field empty.

**Closed in 0.5.0** by [five replicas](../decisions/five-replicas.md).
