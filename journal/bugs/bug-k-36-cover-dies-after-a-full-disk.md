# K-36: a cover node died after its disk had been full

**Status: fixed.**

**Found by** the outside check of 0.5.0, in three runs of three, and again at 5daa205b.

**How it showed.** Some seconds after its disk had room again, the cover node ended with "the disk is full".

**Cause.** Its wallet could not be saved, and nothing caught that. The node then let its questions finish, which is why it died late.

**Fix.** Cover needs no disk. While its wallet cannot be saved, each question draws its own token, and keeps it in memory. An issuer can then time those questions, which are only cover.

**Test.** `test_a_full_disk_does_not_stop_the_cover`, in `tests/cover/test_node.py`.
