# C15: a replayed chain of amendments stopped a client

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**How it showed.** One relay served the genesis chain, whose protocol the client's release had dropped. The Python client then called itself outdated until it was restarted.

**Cause.** `open_chain` raised `Outdated` for an ancestor of the known configuration, which anyone can replay, and `Mirror` keeps that error.

**Fix.** Such an ancestor is the relay's fault. The page never opened ancestors.

**Test.** `bugs/clients/test_one_relay.py::test_a_replay_from_before_a_change_of_protocol_does_not_stop_the_client`.

**Cost.** None.

**An independent review** compared the test with its original, and found it as strict.
