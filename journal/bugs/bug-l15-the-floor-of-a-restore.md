# L15: a restore could make spent tokens good again

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** A token was spent under the key numbered 2,000,000,000, and could be spent again after a restore.

**Cause.** The restored floor was the office's clock. An amended `token_key_floor`, or an earlier restore by a fast clock, numbers keys above that.

**Fix.** The backup keeps the ledger's floor. The new floor is 4,096 above the greatest of that, the new ledger's own, the bundle's, the rules' and the clock.
Keys count upwards from one of those, by one a month.

We did not take the highest key from the tokens' records, since one gateway can write a record under any number, and could then leave no room for another key.
For the same reason a noted floor that no rule could have reached is ignored.

**Tests.** `test_a_restore_voids_a_token_key_of_any_number` in `tests/bugs/ledger/test_office.py`, and `tests/ledger/test_backup.py`.

**Cost.** One more record in a backup.

**An amendment that the office missed.** The groups could amend the floor to above the clock after the last backup, and an office that never heard of it restored below that.
Now no group signs, or accepts at founding, a floor more than 1,024 above both its clock and the last restore's floor. So the office needs to hear of no amendment. To void the present keys never needs more.
`test_a_restore_voids_a_key_of_an_amendment_that_the_office_missed` in `bugs/ledger/test_gaps_on_paper.py` shows it.

Asking the registries at a restore was rejected: without a ledger, one that has restarted has no roster to show.

**What it rests on.** The office's clock at the restore is not most of an hour behind the time at which the groups signed.

**An independent review** found, on paper, no floor that the groups sign and a restore misses. For about an hour after a restore, a group that has not accepted the new bundle refuses to sign the next key's number. The runbook now has every group accept it.
