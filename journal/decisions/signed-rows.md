# The ledger as signed rows, which was not built

**Status: overturned.** See [the switch: the product on seven seats](the-switch.md).

**The problem** was that of [five replicas](five-replicas.md): survive any two bad disks. This design does it with no leader, log or election. Its sketch is in [signed-rows/](signed-rows), as it was run against release 0.4.0.

## The design

Five SQLite stores hold rows that are only ever added. A writer signs one Merkle root for each batch, and each row carries its path, so a replica can withhold a row but not forge or spoil one.
A call goes to all five, and takes the union of the first four replies. Two such quorums share three replicas, so two may be wiped, rewound, rotten or lying, and nobody need find out which.
A replica that starts drops the rows that fail their hash, and merges with three others. A total stop is no special case.

A token is charged if it has an attempt's row. A limit, such as a balance, takes a second read after the write. A key that can be rewritten has one writer, whose highest counter wins.

| File | What it is |
|---|---|
| `quorum_ledger.py`, `quorum_trials.py` | The sketch, with no TLS, rights or fold, and its faults on five processes |
| `model.py`, `model-output.txt` | Every placing of faults, and random schedules, under the rule and under mutants |
| `without_order.py` | The registries' agreement, if the ledger no longer says what came first |
| `migration.py` | A live ledger of three etcds, copied into rows |
| `five_etcds.py`, `plain_etcd.py`, `roofline.py` | The rival's faults, and both designs' rates |

## Measurements

Three runs each, on four shared cores and loopback, with batches of 100 values of 200 bytes.

| | Writes a second | Processor µs a write |
|---|---|---|
| Plain etcd, five members | 22,300 to 25,900 | 143 to 152 |
| The gate and meter of 0.4.0, on three | 5,900 to 6,800 | 460 to 505 |
| The sketch | 14,100 to 15,700 | 226 to 252 |
| The sketch, signing every row | 4,300 to 4,800 | 781 to 878 |

Tickets need about 330 at the peak, so speed decided nothing. With three million rows a start took 13 s, and a row took 627 bytes.

## Why not

It passed every fault that broke plain etcd, and would also close L3, L12 and N-gate-2. But:

- The replication would be our own, where etcd's has been tested by many.
- The registries break ties by the ledger's order. Without it 7 tests failed, and signatures split in 11 of 100 harsh schedules, though none forked.
- Every stored ledger would have to be exported, where five etcds grow from three in place.
- It serves with only one replica absent, where five etcds serve with two.

It was the fallback, if five etcds could not pass the faults with less code than three had taken. They did.
