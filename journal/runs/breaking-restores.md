# An independent attempt to break backups, salvages and restores

**Status: superseded.** It is of code from before 0.7.0.

It ran on ab1398f9, by `journal/finds/restores/after_a_restore.py`, and found U-restores-1 to -4.
On 74e63dd8, U-restores-2 and -4 no longer showed. That run was stopped 45 s into its second restore, which had taken 24 s before, so it did not judge -1 or -3.

## What held

A federation of twelve groups was founded, used and backed up by the real 0.5.0. Its folders opened under the new code with the same balances.
Its backup restored by the runbook's four steps, after the five replicas' services were killed. A new member was then answered, and the earlier pay was there.
A salvage at step 2, of a replica that 0.5.0 had made, held both grants that came after the backup.

Not tried: load during a restore, amendments, changes of key, lost registries, an interrupted restore, and a wallet of 0.5.0.

## Tests that the change altered

The changes to `tests/ledger/test_backup.py`, `tests/ledger/test_federation.py` and `tests/issuer/test_rotation.py` were read.
Each replacement is as strict or stricter, and the deleted tests are those of shedding keys, which is gone. No source of chance was seen.
The other altered tests were not read.

## Leads, from reading alone

- `ledger/restoring.py` tells ledgers apart by the hash of the copies that they were restored from. Two restores of one backup share that name, so U-restores-1 may remain between them.
- `ops/salvage.py`: a folder that has been through an earlier restore gives that earlier ledger, if it is salvaged before `group accept`, or after its replica was deleted.
- `issuer/copier.py` copies only when the codes change. A file of members that is damaged while the issuer runs would refuse every sale, and the status's probe would pass.
- `ops/probes.py` blames every gateway when no relay works.
- `gateway/batch.py`: with a wrong clock, the public flag for a lost ledger rises only when a question waits. That would show single arrivals.
- `ops/review.py` bounds a new floor by that of the rules. A restore may keep a far higher one, after which no floor that voids a key could be signed.

Nothing was seen in the changes to `volunteer/openings.py`, `volunteer/channels.py`, `net/keeper.py` and `protocol/progress.py`.
