# S-9: a failed sync could hide later votes

**Status: fixed.**

**Found by** an independent reading of f22a852b.

**Cause.** After a failed sync, Linux marks the pages clean, so reads show bytes that the disk lacks. The seat opened its journal again, and appended to SQLite's log behind that hole. A power cut would then have dropped every later vote, on a disk that counted as whole.

**Fix.** On opening, the journal copies its log into the database, syncs that, and empties the log. If that fails, the seat does not vote.

We did not count a failed sync as damage. Nothing that was synced before it is lost, and seats whose storage failed together would all have set their journals aside, which needs a restore.

**Test.** `test_no_vote_follows_a_hole_that_a_failed_sync_has_left_in_the_log`, in `tests/seats/test_repair.py`. It makes the hole by hand. No real kernel was made to drop a page.
