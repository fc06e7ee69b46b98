# T-operators-3: `status` exited with 0 on a local network that was stopped

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**Cause.** It printed a table, and set no exit code. It also ignored `--page`.

**Fix.** It lists `problems`, and exits with 1 if a server is not serving, the ledger is down, or no committee's worth of volunteers is left. Its JSON is printed either way.

**Test.** The stopped network in `tests/lab/test_restart.py`, which had required the exit code 0.
