# U-credit-6: the polls double just as a hidden answer ends

**Status: fixed.**

**Found by** an independent test of 611b9ff3.

**Promise.** A relay cannot date a question that hides.

**Steps.** While a hidden question is answered, ask two with `now=True`. The agent sent 12,030 bytes in the 5 s before the hidden answer ended, and 21,264 or 23,760 in the 5 s after. On a simulated clock the second session begins 0.25 s after that end. The script is `finds/credit/u-credit-6_polls_double_as_a_hidden_answer_ends.py`.

**Repeats.** 2 of 2. With one such question the bytes do not rise. 0.5.0 needed only one to show that a question was under way (T-clients-20), though not when it ended.

**Cause.** `Sessions.would_betray` releases both at that moment. One takes the standing session, and the other begins a new one.

**Fix.** 7d611b12, which caused it, was undone before any release.
