# T-ledger-4: one sector that could not be read kept the ledger down after a total stop

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** One log of five gave an I/O error. Its replica logged `DiskFailed` without end, and the other four waited for its report. T-review-5 is the same bug.

**Cause.** The supervisor withdrew its report to read the disk, and an error ended the turn before there was a new one.

**Fix.** Reading the disk never fails. A log that cannot be read is a damaged one, and a note that cannot be read says nothing. Each reading also tries a write, and a disk that refuses it counts as full, so no plan waits for it to lead.

**Tests.** `test_a_log_that_cannot_be_read_is_one_bad_disk`, in `tests/ledger/test_repairs.py`, and `test_a_disk_that_gives_errors_is_reported_as_a_bad_one`, in `tests/ledger/test_state.py`.

**Cost.** Two more syncs each time that etcd stops.
