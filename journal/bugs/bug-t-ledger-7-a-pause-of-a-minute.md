# T-ledger-7: a replica that woke from a long pause stopped its etcd, and the ledger with it

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Two of five were off the network, and a third was paused for 65 s. It then restarted its etcd, and could not join the two that were left.

**Cause.** A replica that had not served for a minute started over if "the others commit". They did so by its own vote. The pause counted as lateness.

**Fix.** It starts over only if a majority of the seats serve without it, or if it has never committed and all are there for a recovery. Only the time in which that holds counts as lateness, and no more than 10 s of any pause.

**Tests.** `test_the_third_of_three_does_not_stop_itself_for_being_late`, in `tests/ledger/test_repairs.py`, and `test_no_replica_starts_over_unless_it_can_come_back`, in `tests/ledger/test_state.py`.

**Cost.** A replica that does not serve asks each of the others one more question every 2 s.
