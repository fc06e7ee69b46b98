# N-check-3: a replica logged tracebacks at a polite restart

**Status: fixed.**

**Found by** the outside check.

**How it showed.** The outside check found 15 tracebacks of `CancelledError` in the replicas' logs. Nothing else went wrong.

**Cause.** Raft's connections last until the process ends, and Python 3.11 logs a connection's task that ends as cancelled.

**Fix.** The task closes its connection and returns. It costs nothing.

**Test.** `ledger/test_peer_gate.py`.
