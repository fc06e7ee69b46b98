# U-operators-2: a server that is replaced by the runbook during a restore keeps the new ledger from starting

**Status: fixed.**

**Found by** an independent test of cd4dd2c5.

**Promise.** Each repair in the runbook works (D44). One wiped disk needs no operator (D12).

**Steps.** Take steps 1 and 2 of a restore, with one of the five servers gone. The logs say `Awaiting`, for which the runbook says to replace that server: put back the copy, accept the latest bundle, "only then delete `ledger/replica`", and start. The logs then say `wait_for_operator`, and `office restore` failed for the 90 s that were tried. Every group must begin the restore again.

**Repeats.** `finds/operators/replaced_server_stops_a_restore.py`: 2 of 2. The control, which deletes nothing, restored.

**Cause.** The note that a replica belongs to a new ledger is `ledger/replica/past`, which that step deletes. `_plan` in `ledger/replica/recovery.py` founds only if every report has it, and otherwise counts five empty disks as bad. By reading, a first founding is stopped in the same way.

**Fix.** While the accepted bundle is that of a closed ledger, a replica that starts with no folder is made a founder again.
A first founding's bundle is never closed. There a majority of founders begin beside empty disks, which then join. That rule was already in `_plan` while the bug was still listed, and `test_a_replica_that_is_emptied_before_the_first_founding_joins` now shows it on real replicas. Three empty disks of five stop it, as they do any ledger.

**Test.** `test_a_replica_that_is_emptied_during_a_restore_still_founds`.
