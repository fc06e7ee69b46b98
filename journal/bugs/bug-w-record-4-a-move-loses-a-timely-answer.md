# W-record-4: a move loses an answer that would have been in time

**Status: fixed, but for a gap.**

**Found by** an independent test of 2798c002.

**How it showed.** 16 volunteers lend 3 Mbit/s each, and 12 to 18 people ask for 1,023 tokens in parts. With no fault, accepted asks failed in 4 of 5 runs. Each had been moved one to three times.

**Cause.** A move's forecast took the next committee's lines to be free. There a move took 9 to 15 s to its first token, and slowed that committee's other answers, which then moved too.

**The fix.** The forecast stretches each member's part by all that its line has to carry (`on_a_shared_line`, in `gateway/forecast.py`). It costs some moves on busy lines that would have gained.

**Test.** `test_nor_to_lines_that_others_would_share_with_it`, in `tests/gateway/test_congestion.py`.

**[The first script](../runs/the-record-of-2798c002/W-record-4.py)** ran once for each commit, side by side. With f22a852b, 3 of 15 asks were interrupted and one failed. With the fix, all 15 finished and none was interrupted.

**The gap.** A start of 20 s that no advert shows can still lose an answer, since a move ends the attempt that it leaves. `tests/gateway/test_sound_work.py` plays that, and is expected to fail. To allow for it would leave almost no move for the sake of the aim.
