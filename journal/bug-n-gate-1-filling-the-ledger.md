# N-gate-1: one gateway, issuer or registry can fill the ledger

**How it shows.** One gateway writes records for made-up tokens until the quota is reached, and then no gateway can charge. Nothing saved is lost.
By reading, an issuer can do the same with draws, and a registry with notices or votes, which the other registries then load.

**Cause.** Since [L3](bug-l3-one-write-spoilt-the-ledger.md) the gate enforces one quota for all. It checks each step, and cannot tell a made-up token from a real one.

**Open.** The cure would be a share of the quota for each group, which needs a count that the three gates agree on. It was not tried.

**Test.** `ledger/test_gate.py::test_one_gateway_cannot_fill_the_ledger_for_the_others`, an expected failure.

**An independent review** added, by reading, that a record under a key number that is far ahead, or folded already, is never folded. So only a restore makes room again, and the same records can [stop backups](bug-l4-a-large-backup.md).
