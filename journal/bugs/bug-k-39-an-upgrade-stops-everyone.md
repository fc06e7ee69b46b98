# K-39: the upgrade from 0.4.0 stops the federation, though a release should speak the protocol before its own

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** The upgrade from 0.4.0 stops the federation, though a release should speak the protocol before its own.

**Cause.** Protocol 5 went with the meter.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_federation.py`. 0.6.0 does not serve under protocol 6 either.
