# N-ledger-10: a rewound disk beside a damaged log lost a confirmed write (open if the log's end is gone)

**Found by** an independent review.

**Showed.** In the independent review that found [N-ledger-9](bug-n-ledger-9-a-cut-beside-an-old-disk.md). Two replicas save a write while the third is away, and then both stop. One comes back from a backup, and an earlier record of the other's log is damaged.
The ledger started by itself, and said that the key was absent. A second review rewound the disk to just after the damaged record, and lost the write on real replicas in three runs of three. A charge that is lost lets its token be spent again.

**Cause.** A supervisor reported its log only as far as it can be read, and none can tell that its disk is old. So the rewound log passed for the furthest, and started with the third. The damaged replica then joined them, and set its data aside.

**Fix.** Each report also gives the furthest entry past the damage (`wal.reach_past_damage`). Unless the plan's furthest log reaches as far, all three wait for operators, and [the runbook](../docs/guides/runbook.md#a-ledger-replica-is-lost) has the way on.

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
So about one flipped bit in 45 does that, if all three then stop. An earlier measurement gave one in 20, and an idle ledger had a longest log once in 300 freezes. While the other two serve, nothing waits.
Every stop reads the log once more, which took 0.08 s for 44 MB, beside 0.14 s for the first reading. Reports have a new field.
A writer can put false records in a value. They count only if that value's own frame is damaged on a bad disk, and can then cost a wait, but no data.

**An independent review** found that they at first also counted after a torn write. A gateway planted them, and a power cut was imitated that lost their entry's first page on two replicas. All three waited, with no way out in the runbook, where the older code served.
Hence the words "with no frame missing" above, and `test_no_value_makes_a_torn_write_pass_for_damage`. A false index could also pass 64 bits, so that the report could not be sent: `test_a_false_index_past_the_damage_still_fits_in_a_report`.
The stall of 68 s is L11's older wait: without the rule, a longest log that is damaged during a join stops the ledger too.

**Why the cost is not smaller.** Nothing proves that the last entry was unconfirmed: etcd does not sync its commit index, and the other disks' word is what is in doubt.
To use the damaged log's later entries, we would have to fetch the missing record and rewrite etcd's files. That was not built.

**What is still open.** It takes two bad disks at once, and [the promise](../docs/PROMISES.md) is for one.

- If the log's end is simply gone, no fix exists. The three disks are then just as they would be had the write never been made. `test_no_plan_starts_without_a_write_that_two_replicas_saved`, in `tests/ledger/test_recovery.py`, is expected to fail in that case.
- The same goes for a blank sector in the last write, which looks torn. We also take one for torn if it covers a frame, and the database has yet to save any later entry, which etcd does every 0.1 s. We also miss the last entry if its own frame is damaged.
- A replica whose log is whole, and whose database or snapshot is ruined, counts as a lost disk, as [L6](bug-l6-one-damaged-file.md) needs. Beside a rewound disk, that loses the write as a wiped one would.
