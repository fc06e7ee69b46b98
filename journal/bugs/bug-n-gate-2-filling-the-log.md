# N-gate-2: writes that fail could fill the replicas' logs

**Status: fixed.**

**Found by** an independent review.

**How it showed.** In an independent review, a gateway with a share of 1 MiB sent writes whose comparisons failed, and over 8 MiB of them were in a replica's log.
A call may have 8 MiB, and etcd keeps 5,000 to 15,000 entries on disk and in memory. We did not run it until a replica died.

**Cause.** [A share](bug-n-gate-1-filling-the-ledger.md) counts what is put in the database. But every batch goes through the log, whole: compared values, failed writes, and the keys of reads.
etcd bounds its log by the number of entries, and has no setting for their bytes.

**Fix.** The gate bounds an entry's mean size (`ledger/replica/proposer.py`). It follows a caller's large batches with empty ones, one for each 128 kB, unless the caller's own small batches make up for them.
So the log on disk holds about 2 GB at most, however many callers cheat. Each caller may be 16 MB ahead of its padding at each gate, and then its large batches wait. A store has one megabyte in flight, and waits for no other caller.

**Rejected.** Undoing the refund would leave compared values free, and let one gateway use up another's share again.
A limit on each writer's bytes in the log would have to be several gigabytes, since an honest gateway's batches are large. It would grow with the number of cheaters, and one that spoils another's writes could drive that one to its limit.

**Tests.** `test_the_log_keeps_to_a_mean_size_of_entry` in `ledger/test_gate.py`, and `ledger/test_proposer.py`.
The first reads the real log, and allows half of the real quota for the entries that etcd keeps.

By hand, a gateway sent 7,000 MiB of compared values through all three gates in 198 s. The log's files were never seen above 1.9 GB, nor an etcd above 3.8 GB of memory. Both rose and fell with each snapshot.
An honest gateway wrote 225 batches meanwhile. None failed, and the longest took 1.2 s.

**Cost.** Two gateways in one process wrote batches of 1,000 as fast as they could, on five busy cores. These are three alternating runs.

| | Before | After |
|---|---|---|
| Writes a second | 5,463; 4,967; 6,182 | 5,315; 4,618; 5,805 |
| Entries in the log, for 60,000 writes | 193; 201; 186 | 442; 453; 435 |

Under such a load, a replica that is away falls 5,000 entries behind about twice as soon, and must then be sent a database. A caller whose batches are small on the whole causes no padding.

**An independent review** found the bug only partly fixed. The new test had replaced the first one, and was not as strict: the first one's batches of 128 kB pass the new limit without any fix.
So `test_writes_that_fail_cannot_fill_the_log` is back as it was, and is expected to fail.

- Writes that fail still use none of their writer's share. One writer can bring about the figures above, and a server with less memory loses its etcd.
- etcd drops no entry from memory while it sends a snapshot, as to a replica that rejoins. A flood is unbounded for that long. This is known by reading, and was not run.

On paper, the review found no harm in the empty entries. They make no revision, recovery treats them as it does the supervisors' probes, and any caller could already send as many itself.
Nor did it find any in a write that outlasts its caller. Each write to the accounts compares what it read, and a debit compares its token's bar too.

It then froze one replica's etcd under a debit whose caller left. The debit landed when etcd woke, but not if a retry had barred it meanwhile.
Seven kills, pauses, wipes and rewinds, beside 44 batches of 2 MB that were padded, lost and doubled none of 324 charges.

**Closed in 0.5.0** by [shares as a rate](../decisions/a-full-ledger.md).
