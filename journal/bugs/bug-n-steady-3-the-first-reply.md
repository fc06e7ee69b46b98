# N-steady-3: a test takes a gateway's first reply for its decision

**Status: fixed.**

**Found by** CI, on 5daa205b: `test_ohttp_ts_is_admitted_through_our_relay` got no offer.

**Cause.** The test's. A gateway whose ledger has not answered for 3 s leaves an ask open, and the protocol has the client say the same again. The test asked once. Another test of that run waited 2.61 s for its ledger, so the disk did stall.

**At will.** [chance/ledger_stall.py](../runs/chance/ledger_stall.py) stops every etcd for 8 s, and lets the ask leave in the sixth. Both tests of ohttp-ts then failed as in CI.

**Fix.** The test's client follows the protocol. It repeats a poll that brings nothing, and asks anew after `STALE` or `UNAVAILABLE`. Any other refusal ends it, and the tests assert what they did before.
