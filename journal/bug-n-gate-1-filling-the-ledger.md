# N-gate-1: one gateway, issuer or registry could fill the ledger

**How it showed.** One gateway wrote records for made-up tokens until the quota was reached, and then no gateway could charge. Nothing saved was lost.
An issuer could do the same with draws, and a registry with notices or votes, which the other registries then loaded. A record under a key number far ahead, or folded already, stayed until a restore.

**Cause.** Since [L3](bug-l3-one-write-spoilt-the-ledger.md) the gate enforced one quota for all. It checks each step, and cannot tell a made-up token from a real one.

**Fix.** There is no common quota any more. Each writer has all of the former one, 4 GiB, to itself (`ledger/shares.py`), so an honest one is refused no sooner than before, and never for what another wrote.

- We had thought that the gates must agree on a count. They need not: each lets a third through, and a store that is refused moves to the next replica, as it does after any failure.
- What a write adds to the accounts counts until the floor passes its key number. A record that no fold will reach counts for good, against its writer alone.
- A rewritten value counts for five minutes, since etcd keeps it for up to four. With receipts, a gateway that carries the whole target load so uses about 1 GB: two thirds of one gate's share, and under a quarter of all three.
- A registry has a fixed number of keys, and uses them again: 16 tables, 4 slots for votes, 32 pages of notices and 32 of upheld verdicts (`registry/pages.py`). So nothing need be deleted, and no gate need learn of a deletion through another.

**Tests.** In `ledger/test_gate.py`: `test_one_gateway_cannot_fill_the_ledger_for_the_others`, and those beside it on a restart, a fold, history and a registry's keys. `test_the_ledger_keeps_to_its_quota` still bounds the disk.

**Cost.** The ledger can grow by 4 GiB for each writer that cheats, so several together can fill a small disk. While one replica is down, a writer has two thirds of its room.
A gate that loses its disk forgets its count, which gives each writer that third again. One that restarts forgets the last five minutes' rewriting.
A registry shares at most about 7,000 verdicts through the ledger, ahead of withdrawals and complaints. Beyond that they are on its disk only.

**What remains.** The fold turns each machine that a record pays into a key that stays for good, and gives the gateway its room back. So made-up committees can still add gigabytes with each token key, and a backup reads the payouts as one range.
No other writer is refused for it until a disk is full. Charging a gateway for each new machine was rejected: a lending group that keeps changing its keys would use up an honest gateway's room.
`test_a_fold_leaves_nothing_of_made_up_committees` is expected to fail.

**Not built.** A count in the ledger, raised by each write, would have made a gateway's slices wait for each other. Checking each token's signature at the gate would refuse honest gateways whenever a gate lagged behind a new key.
