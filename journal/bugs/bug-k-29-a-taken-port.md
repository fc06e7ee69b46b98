# K-29: `up` cannot start a stopped local network if another program has taken one of its ports

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** `up` cannot start a stopped local network if another program has taken one of its ports.

**Cause.** The signed configuration names the ports.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_operators.py`. It calls only the step that takes the ports back.
