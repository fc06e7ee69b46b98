# N-gate-2: writes that fail can fill the replicas' logs

**How it showed.** In an independent review, a gateway with a share of 1 MiB sent writes whose comparisons failed, and over 8 MiB of them were in a replica's log.
A call may have 8 MiB, and etcd keeps 5,000 to 15,000 entries on disk and in memory. We did not run it until a replica died.

**Cause.** [A share](bug-n-gate-1-filling-the-ledger.md) counts what is put in the database. But every batch goes through the log, whole.
Values that are only compared have never counted, and have no limit of their own. Since the gate refunds what did not apply, neither do the values of a failed write.

**Open.** No fix was tried. Undoing the refund would leave the first way open, and let one gateway use up another's share again.
Counting whole calls could nearly double what an honest gateway needs, which is 85% of one gate's share already. A limit on each writer's bytes among the log's last entries would do.

**Test.** `test_writes_that_fail_cannot_fill_the_log`, in `tests/ledger/test_gate.py`, is expected to fail both ways.
