# T-ledger-2: once `own-since` was deleted, one bad disk of five rewrote a balance

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Two groups deleted the note, as the runbook told them to. Later their replicas fell far behind, and one bit flipped at the leader. Both copies counted at once, and outvoted the two sound databases.

**Cause.** A missing or empty note meant "never a copy", and nothing wrote a new one.

**Fix.** Only an index in that record makes a database count. Without one, the replica looks for proof in its log, and otherwise counts as a bad disk. `blindpair vouch` replaces the runbook's advice. It writes the present index, so it covers no later copy.

**Tests.** `test_without_its_record_a_replica_vouches_for_no_later_copy`, in `tests/ledger/test_repairs.py`. `test_only_a_checked_database_is_ever_reported_as_one_that_counts` and `test_no_damage_to_a_record_makes_a_checked_one_of_another`, in `tests/ledger/test_state.py`.

**Cost.** A folder whose note was deleted, and whose log has since been shortened, must join once. If more of those than the ledger survives start after a total stop, operators must vouch for them.

**A wrong first idea** was to report such data as an unchecked copy. But a recovery does without a copy's log, and this one may have confirmed writes. So it is reported as a bad disk, though not as a lost database, which would let copies do with fewer matches.
