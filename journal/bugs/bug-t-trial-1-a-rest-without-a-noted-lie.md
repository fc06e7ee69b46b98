# T-trial-1: a cheating host rested with its partner, though it had noted no lie

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Once in a trial of 100 volunteers, and once in `tests/lab/test_trial_recovery.py` on busy cores, the checker called two resting machines honest. In both, a host played the trick `unsigned`, and several questions had come at once.

**Cause.** The trick flips a frame's first word, whichever attempt it was plotted for, and the lie was noted only when the plotted attempt next signed. If the word was another attempt's, that one's check failed first, and the link was cut.

**Fix.** The lab notes the lie under the attempt whose word it flipped. The system is unchanged.

**Test.** The first in `tests/bugs/test_found_in_trials.py` stages it on real volunteers' cores. With random keys, the partner complained of a lie that was never noted in 6 of 10 runs without the fix, and in none of 10 with it.

**Again, with the trick `unopened`,** in [the peak's third run](../runs/where-the-time-goes.md#the-third-run). In a batch, an earlier step's check can be under way when the false share leaves. The cheater left that check unopened too, and its partner complained before the lie was signed for, and so noted.
The lab now notes the lie then. In a batch of six, the note was missing for 8 of 30 moments of lying, and now for none. The run's logs fit this cause, but do not name the trick.
