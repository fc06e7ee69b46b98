# V-ledger-4: a seat whose disk was a volume of its own never repaired itself

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** With a file system mounted on `ledger/disk` and damaged books, a seat started again 20 times a second, and logged each time that it had set them aside.

**Cause.** It renamed the part out of `disk/`, and hid the error.

**Fix.** Nothing crosses the edge of `disk/`. Damaged parts stay inside it, and room is probed there. At a restore, a disk that is a mount or a link keeps its old data in `disk/former-disk-…`, with a link of that name beside it. The log names only what has really been set aside, and a failure is tried again twice a second.

**Test.** `test_a_disk_on_its_own_volume_is_repaired_and_given_up_there`, in `tests/seats/test_repair.py`.

**The first script** now passes, and so does its control.
