# L1: one read ended the ledger for good

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** A read with `sort_target=99`, by any issuer, gateway or registry, made all three replicas panic, and again at every start.

**Cause.** The gate checked a call's keys, and passed on every other field. etcd looks at a nested read only once it is in the log.

**Fix.** `ledger/shapes.py` lists the few shapes that the store makes, and the gate refuses any other, whoever calls.

The same end could be reached through memory: a small batch can read one large value many thousands of times, and each replica builds the reply.
So the gate adds up the largest sizes of the keys that a gateway, issuer or registry reads, and the store's batcher keeps within the same sum. The gate lowers a listing's page to fit too. This attack was not run against the old code.

**Tests.** `bugs/ledger/test_one_bad_write.py`, and `ledger/test_gate.py`, whose fuzzer sets any field of any of etcd's calls.

**Cost.** A range can no longer be read inside a transaction, so `tools/record.py` now takes a revision first. [L3](bug-l3-one-write-spoilt-the-ledger.md) has the cost in writes.

**An independent review** read the shapes against every call that the store makes, and found no way past them.
