# U-desks-2: a retry skips the pause between two questions

**Status: fixed.**

**Found by** [an independent test](../runs/finds-desks.md) of 17015747.

**How it showed.** A queued caller of `serve` timed out during its pause, and asked again. Its answer was whole 30 to 35 s after the first, though it should not have left for 40 s.

**Cause.** Only a question that has queued is given the pause, and the retry finds the queue empty.

**Open.** No fix has been run. The retry's time does not follow from the first answer's end, so a gateway learns little. A pause for every question would slow all that are asked one after another.

**Test.** The last in `tests/client/test_leaving.py` is expected to fail.

**Fixed in 0.7.0,** where [every question pauses](../decisions/one-pause-for-every-question.md), queued or not. That test now passes.
