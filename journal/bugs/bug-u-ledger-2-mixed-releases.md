# U-ledger-2: upgraded replicas refuse 0.5.0's registries, within one protocol

**Status: fixed.**

**Found by** an independent test of 5387bcbf.

**The promise.** The ledger serves while three of five run. Both releases speak protocol 6, so nothing keeps groups from upgrading one at a time.

**Steps.** `journal/finds/ledger/u-ledger-2_mixed_releases.py`. A new federation's replicas and issuers run this code, and its registries run release 0.5.0.
Each replica logs `CallRefused`, "this role may not read that key", and after 75 s the issuer has no token key.

**Repeats.** Two runs of two. With registries of this code, the issuer had a key after 8 s.

**Cause.** 0.5.0's registry reads `SHED_BELOW` in one call with its whole table, and `rights._GETS` no longer allows that key.
One replica that still runs 0.5.0 hides the fault (`rolling_upgrade.py 4 0`, one run), and the old registries then depend on it alone. By reading, gateways have it in both directions: a new gate refuses a charge that does not compare its sheet, and an old gate refuses the read of a sheet. Neither was run.

**Fix.** This release speaks protocol 7, so groups upgrade together, by an amendment. A replica's question to its witnesses names the protocol. So old and new replicas do not count towards each other's majority, and whichever are fewer serve nobody.

**Test.** `tests/ops/test_upgrade_from_protocol_6.py` leaves one replica of the real 0.5.0 running through the upgrade.

**What remains.** Its etcd still takes part in Raft, and its gate proposes a write before it asks for witnesses. An honest gateway never gets that far, since its read fails first. A lying one could write a kept ticket 0 over a stub through it, until that group upgrades.

**Its expected failure** is in `tests/bugs/test_open_books.py`. It plays the old gate, at one replica's etcd, and the token is charged twice.

**Since 0.7.0** etcd is gone, and this with it. [The switch](../decisions/the-switch.md#the-known-bugs) names the test that now passes.
