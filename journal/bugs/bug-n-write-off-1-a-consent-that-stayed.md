# N-write-off-1: a write-off that was not needed stayed on disk, and later lost a confirmed write

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7f.

**Showed.** Both survivors ran `write-off` once more after the ledger was back, and the lost replica was then replaced. Later a grant was confirmed while one replica was down. The power failed, one disk came back from a snapshot, and the replica with the only copy started 40 s late.
The other two recovered without it, and the grant was gone. It took only one bad disk.

**Cause.** A supervisor cleared the consent only at the first commit after a start. One that was given while the ledger served was kept for the next recovery, however much later.

**Fix.** Every commit clears it. So a consent holds only for the stop in which it was given, and the command says so.

**Test.** `test_a_write_off_that_was_not_needed_is_not_kept_for_a_later_recovery`, in `tests/ledger/test_supervisor.py`, on real replicas. It fails without the fix. In the real case, run again, the two waited for the third, and the grant was kept.

**An independent review** repeated that, and saw a needed consent last through seven minutes of a stop.

**Cost.** Operators cannot give their consent ahead of the stop.
