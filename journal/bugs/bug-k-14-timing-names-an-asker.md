# K-14: timing can name the author of a question that colluders have read, at the odds in SECURITY

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** Timing can name the author of a question that colluders have read, at the odds in SECURITY.

**Cause.** Few others are online, and a relay can delay all but one.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_leaks.py`. On a simulated quiet day, two questions name their author in 293 of 300 trials.
