# N-disk-1: a node that a full disk stopped at once could leave the cause out of its log

**Status: fixed.**

**Found by** `test_a_full_disk_is_named_in_the_log_…`, which failed once on a busy machine. The cause was found by reading.

**Cause.** The first look at the disk ran in a thread beside the node's work, and was dropped if the work failed first.

**Fix.** The node looks once before it starts. That costs one small write.

**Test.** The same one, in `tests/ops/test_limits.py`. Its look now takes 0.1 s, so it fails every time without the fix.
