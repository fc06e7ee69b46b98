# N-ledger-9: cutting a damaged log could lose a confirmed write

**Status: fixed.**

**Found by** an independent review.

**How it showed.** An independent review saved a write on two replicas while the third was away. It rewound one of the two, and damaged an earlier record in the other's log.
That log [was cut](bug-l11-one-bad-disk.md#a-helper-whose-etcd-will-not-start), and the ledger then said that the key was absent. It did so both with the third replica lagging and with it joining. Before the cut was built, such a log was never started from, and kept the write.

**Cause.** The cut took every disk that is not visibly lost to hold all that it ever acknowledged. No replica can tell that its disk is old.

**Fix.** The cut assumes nothing of the other disks. Each record's checksum goes on from the one before, so the records after a damaged one can still be checked, and they show how far the log reached (`wal.written_reach`).
A log is cut only if it ends in a whole entry, and the plan's furthest log reaches as far as that. The plan then starts from as much as it would have without the damage.

**Tests.** `test_a_damaged_log_is_not_cut_beside_an_old_disk`, in `tests/ledger/test_comparison.py`. Both of its cases lost the write without the fix. `tests/ledger/test_recovery.py` flips every bit of a segment.
The tests in which a log is cut now damage the shorter of the two logs, where they took a fixed one.
The trial `log_damaged_during_a_join` now follows the runbook where a log may not be cut. In 5 rounds, none of 1,632 charges was lost or doubled.
An independent review found that the trial then never started such a log, and skipped its random kills. It now does both, and follows the runbook only after a minute without a ledger. Two rounds of six needed that, and none of 1,536 charges was lost or doubled.

**Cost.** Part of L11's wait for operators is back: if the damaged log was the furthest, or its last entry or a record's length is damaged. The supervisors then see the same whether or not the other disk is old. The log is kept whole, and the runbook has the way on.

**What two bad disks could still do.** If the rewound log reaches as far as the readable part of the damaged one, and the third can catch up from it, those two start. Nothing is cut, and the write is lost all the same: the review's first test met that in four runs of five. That is [N-ledger-10](bug-n-ledger-10-two-bad-disks.md).
Those plans are older than the cut, and [the promise](../../docs/PROMISES.md) is for one bad disk at a time. The ledger now waits whenever a damaged log shows that it reached furthest. That lets one flipped bit stop it. If the log's end is simply gone, only [a note of the last commit](bug-n-ledger-10-two-bad-disks.md#a-log-whose-end-is-gone) helps.

**A second independent review** read the fix, which only ever forbids a cut, and found no hole. The three older tests also passed three times with the other replica's log damaged on a tie.
