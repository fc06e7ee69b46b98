# T-ledger-8: an interrupted join filled the disk with its own files

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A replica with 180 MB free was restarted twice in a row. The dead join left 118 MB, and it called its disk full for good.

**Cause.** Only a join or a match deleted the spare folder, and both needed room first. The test for room also ignored the size of the database to be copied.

**Fix.** Before it reads its disk, a supervisor deletes a half-made copy, and the temporary files of a killed etcd. It asks how large the ledger is before it joins. If a copy would not fit, it starts from its own data, or says that it is full.

**Tests.** `test_a_join_that_dies_does_not_fill_the_disk_with_its_own_files`, in `tests/ledger/test_repairs.py`.

**Cost.** A replica that is short of room resumes with an old log, as one does that breaks a tie. The others have just committed without it, so its vote can elect no log that lacks an entry.
