# U-ledger-1: after a total stop, one replica that cannot resume keeps the ledger down

**Status: fixed.**

**Found by** an independent test of 5387bcbf.

**The promise.** Any two of five disks may be damaged, and no operator is needed.

**Steps.** `journal/finds/ledger/u-ledger-1_furthest_cannot_resume.py`. Five replicas of a ledger with no snapshot yet (under 10,000 entries) are killed while a call is under way, so the leader's log is the furthest. It loses `member/snap/db`, and all five start.
Every plan names it `Furthest`, it logs `DiskFailed 2`, and the next plan names it again.

**Repeats.** Two runs of two, each stopped after seven failed plans with nothing served. With the file left alone, the ledger served after 3 s.

**Cause.** `Disk.read_log` calls a missing database damaged only beside a snapshot, so the replica reports a sound log. `Supervisor._resume` calls `Disk.keep_database`, whose link fails before etcd starts. Only etcd's crashes count against the data, so the next report is the same. By reading, any lasting error in `keep_database` does this, on a ledger of any age. 0.5.0 made no link at that point.

**Fix.** An error of the operating system in `Supervisor._resume` counts as a crash of etcd, if the disk has room. After two, the replica reports a damaged database, and the next plan does without it.

**Test.** `test_the_furthest_gives_way_if_it_fails_before_etcd_starts` in `tests/ledger/test_bad_disks.py` times out without the fix, and passes with it. The script exits 0.

**Cost.** Two plans fail first. In the script's one run, the ledger served 14 s after the stop.

**Leads, from an independent reading of the fix.** Any `OSError` now counts as a crash, also a lack of memory or descriptors, so two of those make a sound disk count as damaged for a time. And a first one skips the retry.
