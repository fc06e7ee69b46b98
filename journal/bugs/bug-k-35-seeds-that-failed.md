# K-35: some of the simulator's seeds fail an ask that seems to have had a way to finish: 920906, 921528, 921926, 922094 and 930150

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** Some of the simulator's seeds fail an ask that seems to have had a way to finish: 920906, 921528, 921926, 922094 and 930150.

**Cause.** Not traced. A seed repeats only on the commit that ran it.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_asks.py`. It is not strict, since a change to the nodes may reshuffle the seed.

At b6a51a88, 921926, 922094 and 930150 pass, which proves no fix. The timelines of the other two were read:

- In 920906 two of six volunteers are killed, and each has one seat. An accepted ask gets no offer for 54 s, until just as another answer ends. So it very likely waits for a seat, and the checker does not count seats.
- In 921528 the roster has only three volunteers for 90 s. The checker counts a fourth, which is cut from the registries. That looks like the checker's mistake. It has not been changed.
