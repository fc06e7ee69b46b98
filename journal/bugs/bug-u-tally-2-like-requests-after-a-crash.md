# U-tally-2: like requests that came again at once after a crash paid again

**Status: fixed.**

**Found by** an independent test of b6a51a88.

**How it showed.** Three requests with no seed made four charges, and two got the same answer.

**Cause.** Each found the same keepsake, and took its seed, while the first was still replaying.

**Fix.** To find a keepsake is to claim it, until that ask ends.

**Test.** `test_like_questions_that_come_again_at_once_each_find_their_own`, in `tests/client/test_killed_agent.py`. Without the fix, twelve second opinions made 46 charges.
