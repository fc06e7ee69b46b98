# K-18: the last registry to reveal picks among five draws, which takes 0.43% of questions read to 0.52%

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** The last registry to reveal picks among five draws. While only 250 pairs worked, that took the share that 3% of 2,500 machines read [from 0.43% to 0.69%](../runs/attacking-one-for-one.md#the-floor-of-working-pairs). Now that [every pair works](../decisions/every-pair-works.md), it is 0.52%.
`blindpair odds` does not compute this. A second count gave 0.43% and 0.52% too, over ten real draws and 2,000 coalitions, with the dealers by formula.

**Cause.** The draw is by commitment and reveal.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_leaks.py`. The last registry gets one draw by revealing, and another by keeping silent.
