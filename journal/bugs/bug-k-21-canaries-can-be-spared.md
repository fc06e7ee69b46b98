# K-21: colluders can learn the canaries' words and spare them, and a gateway can withhold the evidence

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** Colluders can learn the canaries' words and spare them, and a gateway can withhold the evidence.

**Cause.** The stock of phrases is finite.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_leaks.py`. With the smallest file of questions, ten canaries that were read give away all of the next hundred. The withholding is not staged.
