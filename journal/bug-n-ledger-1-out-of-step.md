# N-ledger-1: a replica whose database had rotted confirmed writes alone

**Partly fixed.**

**How it showed.** An independent review flipped one bit of a value under a running etcd. The next write to that key applied on the other two replicas only.
From then on the damaged one gave other versions to new values, so a compare-and-set through it was confirmed, and applied nowhere else. The hourly comparison would then discard it.

**Cause.** Since [L3](bug-l3-one-write-spoilt-the-ledger.md) a write compares the old value, so what a replica makes of the log depends on every byte of it. Before, only a damaged version could do that.

**Fix.** Every 5 s a replica passes empty entries through itself and each of the others in turn. Among sound replicas the revisions never fall.
One that is out of step with both stops, and copies them, unless one of them has only just been sent the other's database.

**Test.** `test_a_replica_that_makes_something_else_of_the_log_stops_at_once`, in `tests/ledger/test_comparison.py`.

**Cost.** Three empty entries every 5 s for each replica.

**Still open.** What it confirms before its next look is lost, and it does not look while another replica is away. Under load, a difference of a few revisions can hide for several looks.
`test_a_database_that_rots_while_it_runs_confirms_no_write_alone`, in `tests/bugs/ledger/test_recovery_gaps.py`, is an expected failure.
To close that, every write would need the answers of two replicas. Without the comparison of values, L3 would be back, and needs no bad disk.
