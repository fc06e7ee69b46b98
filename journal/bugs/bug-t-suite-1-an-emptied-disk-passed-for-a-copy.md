# T-suite-1: an emptied replica whose join was cut short forgot that it had been emptied

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** After the runbook's cure for `DatabasesDiffer`, a ledger of three never served again, though all three hashes were equal.

**Cause.** A note at the end of the join said that the copy replaced a lost disk. Without it the copy wanted two originals to match it, and only one existed.

**Fix.** That is now part of the record in the copy's own folder, which is written before etcd starts.

**Tests.** `test_an_emptied_disk_whose_join_is_cut_short_is_still_a_lost_one` and `test_a_copy_is_reported_as_what_it_replaced_from_its_first_moment`, in `tests/ledger/test_state.py`.

**Cost.** None.
