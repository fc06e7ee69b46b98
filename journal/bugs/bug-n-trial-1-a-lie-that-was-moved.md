# N-trial-1: the lab still lost a cheater's lie

**Status: fixed.**

**Found by** `test_a_stallers_pair_gets_no_more_work_from_clients_that_keep_their_roster[8]`, once on a crowded machine, and then by reading.

**How it showed.** A cheating host rested with its partner, and had noted no lie, so the checker called both honest.

**Cause.** [T-trial-1](bug-t-trial-1-a-rest-without-a-noted-lie.md)'s fix noted a lie under the attempt that plotted it, and then moved the note to the attempt whose word was flipped. If the plotting attempt already bore another's lie, that note was moved too. When the first lie was then signed for sooner than the second, the link was cut with nothing noted. It takes a third attempt that joins, or gets its preprocessing, in the middle of a step. That this caused the one real failure is likely, and not proven.

**Fix.** A lie is noted only under the attempt whose word it flipped, and no note is moved or replaced. The system is unchanged.

**Test.** The second in `tests/bugs/test_found_in_trials.py` stages it on real volunteers' cores, and fails without the fix. 400 random stagings had not met it.
