# N-ledger-1: a replica whose database had rotted confirmed writes alone

**Status: fixed.**

**Found by** an independent review.

**How it showed.** An independent review flipped one bit of a value under a running etcd. The next write to that key applied on the other two replicas only.
From then on the damaged one gave other versions to new values, so a compare-and-set through it was confirmed, and applied nowhere else. The hourly comparison would then discard it.

**Cause.** A majority had the entry in its log, but one replica alone said what came of it. Since [L3](bug-l3-one-write-spoilt-the-ledger.md) a write compares the old value, so that depends on every byte of a database.

**A first fix failed.** Every 5 s each replica compared its revision with the others'. What it confirmed before its next look was lost, and it could not look while another was away.

**Fix.** No reply leaves a gate until a second replica's database says the same (`replica/witness.py`). With one bad disk, one of the two is sound.

- Each transaction that compares or writes also stores its outcome: the gate adds a put to both branches.
- So the revision counts entries of the log, whatever a database holds. Without that, a replica that had missed a write would have its stale read confirmed, by the other's history at its own lower revision.
- The gate asks both others for the digest of what their history holds at that revision, for the outcomes and for each key that was read. The first that matches will do.
- After a mismatch, all three look the same keys up. One that both others contradict stops, and copies them. The look every 5 s is gone.

The gates ask, and not their clients: a client may read only its own keys, and would have to be shown the outcomes.

**Tests.** `test_a_database_that_rots_while_it_runs_confirms_no_write_alone`, in `tests/bugs/ledger/test_recovery_gaps.py`, now keeps the third replica away, and so no longer depends on a race.
`test_no_kind_of_reply_rests_on_a_damaged_database`, in `tests/ledger/test_comparison.py`, tries reads, listings, puts, deletes and bare comparisons.

**Cost.** One run each of `blindpair bench ledger`'s load for 15 s, on loopback, on a machine that was busy with other work. The load's own process limited both rates.

| | Before | After |
|---|---|---|
| Writes a second, flat out | 3,916 | 3,459 |
| Processor time of all three replicas, for each write of that run | about 0.3 ms | about 0.6 ms |
| Slowest batch, at 400 tokens a second | 1.1 s | 1.6 s |
| One small write | 5.5 ms | 8.5 ms |

- A call takes one more round trip between replicas.
- While one replica is away, a batch that touches a damaged key fails on both others. And the ledger pauses while either of them hashes its database for the one that returns.
- A comparison that fails now makes a revision. So any role that counts revisions can tell that two writers met, though not at which key.

**A second independent review** measured 0.3.0's first batch of fixes and this one in turn, four times for 10 s, on the same five cores. The machine was heavily overloaded, so trust only the ratios.

| | Before | After |
|---|---|---|
| Writes a second, flat out | 2,454; 2,545; 1,255; 1,122 | 1,695; 1,427; 708; 1,171 |
| The replicas' processor time for each, in ms | 0.44; 0.41; 0.68; 0.72 | 0.75; 0.72; 2.16; 1.01 |
| One small write, median, in ms | 8; 7; 11; 7 | 14; 19; 16; 21 |

So on busy cores the cost is about a third of the rate. The review found no reply that a sound witness confirms wrongly, but [three ways to make a copy the witness](bug-l11-one-bad-disk.md).
400 listings with odd bounds, limits, revisions and deadlines stopped no replica. By reading: the outcomes use at most 2,048 keys, count towards their writer's share, and lie outside every range that a backup or a fold reads.

**All the fixes together,** on a machine of 32 cores that ran nothing else, though its host had other tenants. Four processes of `blindpair bench ledger --rate 600 --seconds 40` overloaded three replicas on loopback. The commits took turns, and no run lost or doubled anything.

| | 0.2.0 (58be72e) | 0.4.0 (8757377) |
|---|---|---|
| Saved writes a second, with the load's rise and fall | 5,461; 7,891; 9,753 | 3,232; 4,142; 6,746 |
| The slowest hundredth of batches, in seconds | 7.0; 4.2; 3.5 | 17.6; 14.7; 9.9 |

Each run saved 52 to 69% of what the one before it had. The peak of 300 requests a second needed about 2,800 writes a second, and with [receipts](bug-h1-an-answer-died-with-its-gateway.md) needs about 7,200. **No run of 0.4.0 reached that.**
