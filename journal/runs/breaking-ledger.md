# Trying to break the ledger's changes since 0.5.0

**Status: superseded.** It is of code from before 0.7.0.

An independent test of 5387bcbf to 47f4c830, of about 20 minutes.

**Found.** [U-ledger-1](../bugs/bug-u-ledger-1-the-furthest-cannot-resume.md), a deadlock after a total stop, and [U-ledger-2](../bugs/bug-u-ledger-2-mixed-releases.md), in a federation of two releases.

**Held.** `finds/ledger/total_stops.py 1 170` ran 13 rounds on five real replicas. In each, one or two restart, all are killed 1 to 5 s later, up to two lose their folder, log, record or `peer-port`, and all are killed again 2 to 7 s after starting. All five served again each time with no operator, and none of 1,335 confirmed writes was lost. The ledger was young, and no database was corrupted.

`rolling_upgrade.py` ran once with four replicas upgraded from 0.5.0 and no registry, and once with two of each. Both times a token key was elected, and a grant outlasted a total stop of the mixed replicas. No gateway ran.

**Only read.** Stubs, a full ledger, calls that stay open, 0.4.0's folders, damaged folders of 0.5.0, `vouch`, and a held etcd. The real programs crowd only at 2 GiB. The [leads](finds-ledger.md) come from that reading.

**Changed tests.** Two changes are looser:

- `read` and `save` in `tests/support/one_write.py` repeat an unavailable call, where one try had to succeed.
- `test_a_ledger_grows_from_three_to_five_under_load` allows each newcomer any number of joins, where it allowed one.

The other changes to the tests of the supervisor, comparison, gate, rights and vetting look as strict. Not read: `test_backup.py`, `test_office.py`, `test_old_accounts.py`, `test_membership.py`, `test_recovery.py`, `ledger_faults.py`, the deleted `test_shedding.py`, and the new files. No test was run to see whether it fails by chance.
