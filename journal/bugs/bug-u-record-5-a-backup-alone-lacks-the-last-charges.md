# U-record-5: a restore from a backup alone loses the last charges

**Status: open.**

**Found by** [the recorded runs](../runs/the-named-runs-of-0-7-0.md), as it was under 0.6.0.

**How it shows.** The act `restore` gives up all seven replicas' disks, and restores a backup that is at most 4 s old. One run lost 7 charges, and another 14 and a draw of 16. Their askers had their answers, and their committees went unpaid. With a daily backup it would be a day's charges.

**Cause.** Nothing that the office reads has them. The runbook's restore also takes a salvage of each replica's disk, and any one will do. Played so, as the act `salvage`, it lost nothing.

**Open.** The members of each committee were shown the ledger's receipt, so they could bring their claims to the new ledger. They would have to keep receipts on disk for a day, which would tell a seizure what each machine had worked on. That was not built.

**Test.** `test_a_charge_that_came_after_the_backup_outlives_the_loss_of_every_disk`, in `tests/ledger/test_backup.py`, is expected to fail.
