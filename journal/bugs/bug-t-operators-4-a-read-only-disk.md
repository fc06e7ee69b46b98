# T-operators-4: a disk that failed without being full was never reported

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A group's disk turned read-only. Its log was empty, its card stayed old, and `status` exited with 0.

**Cause.** The only check of a disk was its free space.

**Fix.** Every role, and `status` in a group's or a volunteer's folder, also writes a nameless file. The log then says `DiskFailing`, with the system's reason. The office's status does not write, since its service may only read.

**Test.** `test_a_read_only_disk_is_named_in_the_log_and_the_status`.

**Cost.** One byte every 10 s, unsynced. So a disk that takes writes and fails only at a sync is still not named.
