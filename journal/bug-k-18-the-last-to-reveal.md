# K-18: the last registry to reveal picks among five draws, which takes 0.43% of questions read to 0.69%

**Found by** a reading of b2b8c582.

**How it showed.** The last registry to reveal picks among five draws, which takes 0.43% of questions read to 0.69%.

**Cause.** The draw is by commitment and reveal.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_leaks.py`. The last registry gets one draw by revealing, and another by keeping silent.
