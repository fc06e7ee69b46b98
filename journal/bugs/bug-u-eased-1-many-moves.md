# U-eased-1: a few slow pairs have half of all questions moved

**Status: open.**

**Found by** [an independent review](../runs/putting-back-what-was-eased.md) of the promises and checks that had been eased.

**How it showed.** With 5 of 12 pairs slowed from 0.15 to 0.22 s a token, 21 of 40 questions moved, in each of four runs. All would have finished within 90 s where they were. The bound of 8 had been deleted with its test (E-21).

**Cause.** 9daf64f4 removed the budget for moves. Each move shows a question to a further committee, though never to more than three.

**Open.** A move now needs [more evidence](../decisions/slow-pairs-against-the-others.md#the-rules), which halves the moves in a study of the peak, but nothing bounds their share. `test_moves_are_a_small_share_of_the_attempts`, in `tests/gateway/test_slow_pairs.py`, is expected to fail.
