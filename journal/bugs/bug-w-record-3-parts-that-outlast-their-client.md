# W-record-3: an answer was accepted in parts that could not fit its ten minutes

**Status: fixed, but for a gap.**

**Found by** an independent test of 2798c002.

**How it showed.** At half a second a token, 1,023 tokens were accepted in seven parts. The ask failed after 601 s, with no fault.

**Cause.** Each part was tested against its own deadline, and nothing added them up.

**Fix.** The gateway adds up all the parts, the holds between them and one retry. If that is over ten minutes, it offers no parts. Both clients then refuse for free, with a length that fits. A client could not do the sum, since it knows only that a part is under 88 s. By that bound it would allow five parts, and refuse answers that work.

**Cost.** On the paper gateway, 0.46 s a token is still answered, in 565 s. At 0.48 s it took 585 s, and is now refused.

**The gap.** An ask that meets the ten minutes all the same, after faults, is still told that it "did not finish within 90 s".

**Test.** `tests/gateway/test_sound_work.py`.

**The first script** passes: at 163 ms the ask is refused for free after 5 s, and told that 150 tokens would fit.
