# N-ledger-11: one flipped bit made a short log pass for the furthest

**Status: fixed.**

**Found by** an independent review of the recovery from a damaged log, at c716e7fc.

**Showed.** One replica was killed under load, with a state as its log's last record. The other two went on, and were killed too. One bit then turned that record's kind into an entry's.
The ledger was still down after 80 s, in three runs of three, though two disks were sound and level. Nothing was lost, and the runbook's row for an etcd that fails at every start worked.

**Cause.** No checksum covers a record's kind. Read as an entry, a state has its vote for a term, and a vote is a member's id of 64 bits. So every plan chose that log, and its etcd panicked.

**Fix.** Such a record also has its term for a type, and etcd's entries have only the types 0 and 1. A log that has one from its snapshot on counts as the lost disk, as one with a gap does since [L6](bug-l6-one-damaged-file.md).
No sound log has one, and a torn write does not make one, since the record must pass its checksum. A state of the founding term has no vote, so it cannot make a log seem longer.

**Test.** `test_a_state_that_passes_for_an_entry_does_not_make_its_log_the_furthest`, in `tests/ledger/test_comparison.py`, on real replicas. Without the fix, the damaged replica is started again and again.

**Cost.** That replica copies the ledger afresh. If a second disk is rewound, the others no longer stay down by accident, and it is [N-ledger-10](bug-n-ledger-10-two-bad-disks.md)'s note of the last commit that stops them.
