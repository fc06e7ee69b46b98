# K-31: accepted asks fail when machines slow down: 11 of 1,279 in starved runs

**Status: partly fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** Accepted asks fail when machines slow down: 11 of 1,279 in starved runs.

**Cause.** Newcomers were admitted until each pair promised 88 s, and answers were moved between pairs that were all slow. And after a deep enough loss, the work under way exceeds the time that is left.

**The fix** for the first two is [a window for all](../decisions/a-window-for-all.md), which has the runs. When the volunteers lost three quarters of their processor at the capacity, 2 of 3,857 accepted asks failed, in six runs of the window's several versions. Its test is `test_nor_does_the_loss_of_three_quarters_of_the_processor`, in `tests/gateway/test_congestion.py`.

At the peak, on machines that lost 18% of their time, [0.46% failed, and more than with f22a852b](../runs/the-peak-of-0-8-0.md#beside-f22a852b).

**Open.** Accepted asks still fail after a loss of nine tenths, after a loss of three quarters during overload, or if the servers starve too. To finish some first would save 30 to 60% of them in a model, and is not built.
`test_when_nine_tenths_are_taken_all_who_were_accepted_finish`, in `tests/gateway/test_surge.py`, is expected to fail: 54 of 183 do not.
