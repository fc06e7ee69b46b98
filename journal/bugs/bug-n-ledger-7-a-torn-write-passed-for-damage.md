# N-ledger-7: a torn write passed for a bad disk

**Status: fixed.**

**Found by** an independent review.

**How it showed.** An independent review flipped a bit in the furthest replica's database, while another replica lagged. It gave the third a torn last write, as a power cut leaves, and killed that one's etcd once as it started.
All three came to serve the damaged value. Without the kill, or without the rule below, the ledger waited for operators and lost nothing.

**Cause.** [A late fix of L11](bug-l11-one-bad-disk.md) took a replica for the one bad disk if its etcd failed to start and a record of its log is unreadable. A sound disk shows both, if etcd dies before it has mended a torn write.
The recovery's helper is then the one that lags. It is sent the rotten database and vouches for it, and the sound replica gives its own up.

**Fix.** That rule is undone.

**Cost.** The wait for operators that it cured came back. [Cutting the log](bug-l11-one-bad-disk.md#a-helper-whose-etcd-will-not-start) has since ended that, without asking which disk is bad.

**Test.** `test_a_torn_write_and_a_kill_do_not_let_a_damaged_database_be_copied`, in `tests/ledger/test_comparison.py`.
