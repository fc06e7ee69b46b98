# T-suite-2: a replica whose port was taken said that it stopped on a bug

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**Cause.** gRPC raises `RuntimeError` where it cannot listen, and the role explained only `OSError`.

**Fix.** The gate says "cannot listen on" its address, as the other roles do. It costs nothing.

**Test.** `test_a_replica_whose_port_is_taken_says_so`.
