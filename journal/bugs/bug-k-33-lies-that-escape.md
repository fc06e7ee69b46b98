# K-33: a liar that starts its own quarrel first only rests

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** A liar that starts its own quarrel first only rests. A lie goes free if its accuser or gateway dies first.

**Cause.** The complaint is void, or the proof is lost.

**Tried and failed.** We let a victim whose complaint is void use its resting partner's one conflict. That cured the first case. But a liar could then use the conflict of an honest partner that rests and has forgotten the attempt, and so have a view opened for nothing. `judge/test_late_conflict.py` caught that. It is worse than the bug, since any liar can be sure of only resting by leaving its lie unsigned.

**Open.** `test_a_liar_that_starts_its_own_quarrel_first_is_still_brought_to_the_judges`, in `registry/test_archive.py`, is expected to fail. So is `test_a_signed_lie_beside_two_forging_dealers_is_convicted`, in `bugs/test_open_promises.py`, where the judge cannot rebuild the view that the liar signed. No fix was tried for the other cases.
