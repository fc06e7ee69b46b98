# K-9: a restore lost the newest key's tokens if most registries lost their disks too

**Status: fixed.**

**Found by** its author, in [an earlier entry](../decisions/a-restore-keeps-the-token-keys.md).

**How it showed.** As [T-operators-1](bug-t-operators-1-old-copies-turned-the-keys-back.md), which has the script.

**Cause.** The registries then began at the floor.

**Fix.** That of T-operators-1.

**Test.** `test_one_services_disk_brings_everything_back`, in `tests/registry/test_never_back.py`.

**Cost.** None of its own.
