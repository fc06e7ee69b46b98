# T-ledger-11: one slow disk at the leader holds up every charge, and it keeps the lead

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** One slow disk at the leader holds up every charge, and it keeps the lead.

**Cause.** It gives way only after three probes of over a second each.

**Fix.** The leader reads etcd's own count of its syncs (`ledger/replica/pace.py`). If their mean is over 0.1 s for 4 s, it asks the others for theirs over the next 4 s. It passes the lead if a majority of the seats are four times quicker.
[A draft](../decisions/one-record/drafts.patch) went by its own syncs alone, which would move the lead every minute where all disks are slow.

**Test.** `test_a_leader_with_a_slow_disk_lets_another_lead`, at 0.25 s.

**Cost.** The leader reads etcd's metrics twice in 8 s. Charges are slow until it has noticed.
