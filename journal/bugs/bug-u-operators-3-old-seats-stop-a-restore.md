# U-operators-3: once a seat has changed, one server that comes back from its copy stops a restore

**Status: fixed.**

**Found by** an independent test of cd4dd2c5.

**Promise.** Each repair in the runbook works (D44).

**Steps.** Copy birch's folder at the founding, as the guide says. Give hazel's seat to maple by an amendment. Back up. Kill every server, put birch back from its copy, and restore by the runbook.

The new ledger never starts. Birch logs `Awaiting` seat 4, and maple `Awaiting` seat 1, though both run. `office restore` failed for 120 s, and for 60 s more after birch had written seat 4 off.

**Repeats.** `finds/operators/old_seats_stop_a_restore.py`: 2 of 2. The control, with a copy from after the amendment, restored.

**Cause.** A replica hears of amendments from the registries (`keep_informed` in `ledger/membership.py`), or through a roster. Until step 4 the registries have no certificate for the new ledger, there is no roster, and the bundle has only the genesis. So birch goes by the old seats, and the replicas never agree on their tickets. Unlike T-operators-2, three registries still hold the amendment.

By reading, it also meets every federation that has grown from three seats, since its copies are from step 2 of the upgrade.

At 1dcbcfa5, after the changes to restores, its script passed once.

**Fix.** From `office new-ledger` on, the bundle encloses the last roster and its chain, and `group accept` brings the folder and each role up to it.

**Test.** `test_the_bundle_of_a_restore_brings_an_old_copy_up_to_date`.
