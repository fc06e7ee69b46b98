# T-operators-1: after three servers came back from old copies, a restore turned the token keys back

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The three made a majority before the fourth registry's group had accepted the last bundle. The later key left the roster, and its tokens were lost. K-9 is the same.

**Cause.** A backup held no token key, and the bundle only a floor.

**Fix.** A backup holds the last roster and the issuers' sealed keys. The bundle of a restore encloses that roster, and any service hands back a later one. See [the design](../decisions/a-restore-merges-what-survives.md).

**Test.** `test_one_services_disk_brings_everything_back`, in `tests/registry/test_never_back.py`, and `tests/protocol/test_progress.py`.

**Cost.** The bundle of a restore is larger by a roster, and release 0.5.0 cannot read it.
