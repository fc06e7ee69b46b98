# U-locks-1: a volunteer that paused or stopped while it was offline left its keys in memory

**Status: fixed.**

**Found by** an independent test of 149f388f, by reading.

**How it showed.** Its keys would open recorded envelopes for the whole pause, and not for 100 minutes.

**Cause.** It erased them only once a roster had removed it, and none could reach it.

**Fix.** It also erases them if it has asked to leave.

**Test.** `test_one_that_has_asked_to_leave...`, in `net/test_sealing_keys.py`, fails without that.

**Cost.** A volunteer that is restarted politely while the registries are down has no work until they are back.
