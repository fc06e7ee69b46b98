# N-office-1: full disks made two sound replicas give up their data

**Status: fixed.**

**Found by** the maintainers, in the first trial with full disks.

**How it showed.** In the first trial with full disks, `python -m tests.support.ledger_faults 12 100 disks_full`, the ledger did not return once there was room. All three waited for an operator.

**Cause.** etcd exited for want of room, and its supervisor took that for a damaged disk. So the plan had it stand in, with its data set aside. That start failed too, and the next plan did the same to the third replica.
Two disks then counted as lost. And a note that could not be written ended the supervisor.

**Fix.** A failure on a full disk is held against a replica only while the disk is full, and it never stands in for that reason.
If one disk is lost already, that one stands in, so no second is given up for any reason while all three seats vote. A supervisor outlives an error of its disk, and tries again.

**Tests.** `test_no_replica_gives_up_its_data_for_want_of_room` in `tests/ledger/test_supervisor.py`, and the plan "no second disk is given up" in `tests/ledger/test_recovery.py`.
[The trial](bug-l11-one-bad-disk.md#the-faults-again) now passes.

**Cost.** A recovery waits while both possible helpers have less than 16 MB free.

**An independent review** read the choice of who stands in, and found no plan that gives up the furthest log.
