# K-7: with five seats, three bad disks can lose a confirmed write without warning, if one was rewound only a little

**Status: partly fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** With five seats, three bad disks can lose a confirmed write without warning, if one was rewound only a little.

**Cause.** Such a disk looks sound. An untested draft is in [a patch](../decisions/one-record/drafts.patch).

**No fix exists if the bad disks keep no trace.** A write that is confirmed with two seats away is on three disks. Wipe one and rewind two, and all five are as after one wipe and no write, when the ledger must serve.

**Tried, and failed:** [books beside etcd](../decisions/a-lying-replica.md), with one log lost and two disks rewound. One seat still had the charge, and the other four outvoted it, as they must outvote a liar. To be believed, it would have to keep a majority's signatures of each head. The draft would stop on its bare word, and was not run.

**Open.** `bugs/ledger/test_one_bad_disk_too_many.py` shows that case.
