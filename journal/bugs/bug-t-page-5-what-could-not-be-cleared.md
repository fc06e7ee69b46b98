# T-page-5: Shift did not leave the launcher, and some things could not be cleared

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Three presses of Shift did nothing in the launcher. A paused, failed or choice screen had no Stop and clear. The repeat number stayed after Clear.

**Cause.** The launcher had a lesser copy of the quick exit. The other two were left out of their lists.

**Fix.** The launcher uses the page's quick exit. Every screen of an answer has Stop and clear, which erases the repeat number too.

**Tests.** `test_shift_leaves_the_launcher_too` and `test_every_ending_can_be_cleared_with_its_seed`, in `tests/web/test_slips.py`.

**Cost.** The first needs a new launcher.
