# N-steady-2: a test takes 390 s for the longest session, which is 421 s

**Status: fixed.**

**Found by** CI, on 5daa205b: `test_polls_stop_in_the_end_and_typing_starts_them_again` saw two polls after the end.

**Cause.** The test's. A quiet day's session allows 45 s for acceptance, 90 s for the deadline and 1 s for a poll. It goes on to a boundary, within 15 s, and lingers for up to 270 s. The test's 390 s leave out the time for acceptance, so about one session in twelve (calculated) outlasts them. The test also slept for 2 s and took the polls so far for all. The installed clock does not move the workers, so a poll that is booked leaves in real time, and after a stall that is later.

**At will.** With every lot forced high, the old test failed in the same way (1 of 1).

**Fix.** The test always draws the longest session, and moves the clock by 421 s. It waits by the page's own timer thread, and counts the polls that are booked as well as those that leave.
