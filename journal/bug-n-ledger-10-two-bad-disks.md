# N-ledger-10: a rewound disk beside a damaged log loses a confirmed write (open)

**Showed.** In the independent review that found [N-ledger-9](bug-n-ledger-9-a-cut-beside-an-old-disk.md). Two replicas save a write while the third is away, and then both stop. One comes back from a backup, and an earlier record of the other's log is damaged.
The ledger starts by itself, and says that the key is absent. A second review rewound the disk to just after the damaged record, and lost the write on real replicas in three runs of three. A charge that is lost lets its token be spent again.

**Cause.** A supervisor reports its log only as far as it can be read, and none can tell that its disk is old. So the rewound log passes for the furthest, and starts with the third. The damaged replica then joins them, and sets its data aside.
Nothing is cut, and c7d8548 makes the same plan. In those three runs the write was still in the damaged replica's `previous` folder, where nothing looks for it.

**Test.** `test_no_plan_starts_without_a_write_that_two_replicas_saved`, in `tests/ledger/test_recovery.py`, gives the plan the three reports. It passes with either bad disk alone, and is expected to fail with both.

**Why it is open.** It takes two bad disks at once, and [the promise](../docs/PROMISES.md) is for one.

- If the damaged log's end is simply gone, no fix exists. The three disks are then just as they would be had the write never been made.
- If its end can still be checked, as in those runs, a fix exists. Each report says which is the furthest whole entry past the damage, and all three wait unless a readable log reaches it.
  That has been built, and kept the write on real replicas in five runs of five. **It is not in this release yet,** since no independent review has attacked it. By 300 random freezes, about one flipped bit in 20 would then stop the ledger until operators act, though both other disks were sound.
