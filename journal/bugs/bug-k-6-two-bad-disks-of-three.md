# K-6: a ledger of three seats loses a confirmed write to two bad disks, such as a rewound one beside a damaged log

**Status: fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** A ledger of three seats loses a confirmed write to two bad disks, such as a rewound one beside a damaged log.

**Cause.** Nothing but the logs records what was committed. An untested draft is in [a patch](../decisions/one-record/drafts.patch).

**No fix exists if the bad disks keep no trace.** Let A and B confirm a write while C is down. Then wipe A, and rewind B. All three disks are now as they would be if the write had never been made and A alone had been wiped. That ledger must serve, since three seats survive one bad disk. So this one does.

**If only A's log is lost,** the ledger could stop. With [books beside etcd](../decisions/a-lying-replica.md) it did, in one trial: A's books opposed the second charge, which etcd alone confirmed. With A's books gone too, the token was charged twice.

**Open.** The books are not part of the system, and the draft was not run. `bugs/ledger/test_one_bad_disk_too_many.py` shows the case that has a fix.

**Since 0.7.0** etcd is gone, and this with it. [The switch](../decisions/the-switch.md#the-known-bugs) names the test that now passes.
