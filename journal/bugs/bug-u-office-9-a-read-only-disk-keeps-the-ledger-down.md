# U-office-9: after a total stop, one read-only disk keeps the ledger down

**Status: fixed.**

**Found by** an independent test of f1d53f81.

The ledger's rule 4 says that a disk which takes no write counts as full, and that its replica reports all the same. Two full disks need no operator.
All five replicas were killed, and one disk came back read-only, as it may after a power cut. That replica ended with a traceback as it started. The other four awaited it, so the ledger stayed down. Nothing was lost.

`journal/finds/office/read_only_at_a_restart.py` shows it on the real programs. With `--control` the disk is full, and the ledger serves.

**Cause.** `claim` in `ops/roles.py` opens the file `pid` for writing before any role runs. The replica's own lock allows for a read-only disk, but is never reached.

**Fix.** Since 104eea58 a role starts on a read-only disk. The script then passed, and `tests/ops/test_read_only.py` has the test.
