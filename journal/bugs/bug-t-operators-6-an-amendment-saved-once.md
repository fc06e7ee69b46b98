# T-operators-6: a group whose disk was full for seconds never followed that amendment

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Its new gateway did not start, and its card stayed the old one.

**Cause.** Each machine tried once to save a configuration, and then went by its memory.

**Fix.** Whoever saves something signed compares it with what the disk has taken, and tries again until they agree: a machine's configuration (`net/member.py`), a replica's (`ledger/membership.py`), and a registry's, with its log, notices and upheld verdicts. A group's supervisor compares each roster with the group's file. An asker's mirror tries again after every reply of a relay, off the polls' loop (`tests/client/test_mirror_follows.py`).

**Test.** `test_an_amendment_that_a_full_disk_refused_is_saved_later`, in `tests/registry/test_never_back.py`, and `tests/ledger/test_membership.py`.

**Cost.** None.
