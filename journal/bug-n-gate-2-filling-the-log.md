# N-gate-2: writes that fail could fill the replicas' logs

**How it showed.** In an independent review, a gateway with a share of 1 MiB sent writes whose comparisons failed, and over 8 MiB of them were in a replica's log.
A call may have 8 MiB, and etcd keeps 5,000 to 15,000 entries on disk and in memory. We did not run it until a replica died.

**Cause.** [A share](bug-n-gate-1-filling-the-ledger.md) counts what is put in the database. But every batch goes through the log, whole: compared values, failed writes, and the keys of reads.
etcd bounds its log by the number of entries, and has no setting for their bytes.

**Fix.** The gate bounds an entry's mean size (`ledger/replica/proposer.py`). It follows a caller's large batches with empty ones, one for each 128 kB, unless the caller's own small batches make up for them.
So the log holds about 2 GB at most, however many callers cheat. Each caller may be 16 MB ahead of its padding at each gate, and then its large batches wait. A store has one megabyte in flight, and waits for no other caller.

**Rejected.** Undoing the refund would leave compared values free, and let one gateway use up another's share again.
A limit on each writer's bytes in the log would have to be several gigabytes, since an honest gateway's batches are large. It would grow with the number of cheaters, and one that spoils another's writes could drive that one to its limit.

**Tests.** `test_writes_that_fail_cannot_fill_the_log` in `ledger/test_gate.py`, and `ledger/test_proposer.py`.
The first was replaced. It had allowed one writer eight times a quota of 1 MiB, which is less than one of etcd's log files. It now reads the real log, and allows half of the real quota for 15,000 entries.

By hand, a gateway sent 7,000 MiB of compared values through all three gates in 198 s. The log's files were never seen above 1.9 GB, nor an etcd above 3.8 GB of memory. Both rose and fell with each snapshot.
An honest gateway wrote 225 batches meanwhile. None failed, and the longest took 1.2 s.

**Cost.** Two gateways in one process wrote batches of 1,000 as fast as they could, on five busy cores. These are three alternating runs.

| | Before | After |
|---|---|---|
| Writes a second | 5,463; 4,967; 6,182 | 5,315; 4,618; 5,805 |
| Entries in the log, for 60,000 writes | 193; 201; 186 | 442; 453; 435 |

Under such a load, a replica that is away falls 5,000 entries behind about twice as soon, and must then be sent a database. A caller whose batches are small on the whole causes no padding.
