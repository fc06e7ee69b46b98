# K-32: one group's flood has all groups refused alike

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** One group's flood has all groups refused alike.

**Cause.** A gateway cannot tell groups apart.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_asks.py`.

[Four fixes were weighed,](../decisions/admitting-once.md#one-groups-flood-k-32-not-mended) and only a second, short-lived credential would work.
