# U-eased-4: nothing is answered under a model of over 4 MiB

**Status: fixed.**

**Found by** [an independent review](../runs/putting-back-what-was-eased.md) of the promises and checks that had been eased.

**How it showed.** Clients raise `ModelFault`, for free, where 0.5.0 promised a second opinion by default.

**Cause.** It is the cost of [the fix of K-1](bug-k-1-a-large-model-was-not-checked.md). Undoing that would bring a wrong answer back, so a fix needs a check that a device can afford.

**Open.** No fix has been run. `test_a_large_model_gets_a_second_opinion_by_default`, in `tests/bugs/test_open_promises.py`, is expected to fail.

**Closed in 0.7.0,** which [withdraws the promise](../decisions/no-second-opinions.md). A device still asks nothing under a model that it cannot replay.
