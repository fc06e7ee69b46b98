# L15: a restore could make spent tokens good again

**How it showed.** A token was spent under the key numbered 2,000,000,000, and could be spent again after a restore.

**Cause.** The restored floor was the office's clock. An amended `token_key_floor`, or an earlier restore by a fast clock, numbers keys above that.

**Fix.** The backup keeps the ledger's floor. The new floor is 4,096 above the greatest of that, the new ledger's own, the bundle's, the rules' and the clock.
Keys count upwards from one of those, by one a month.

We did not take the highest key from the tokens' records, since one gateway can write a record under any number, and could then leave no room for another key.
For the same reason a noted floor that no rule could have reached is ignored.

**Tests.** `test_a_restore_voids_a_token_key_of_any_number` in `tests/bugs/ledger/test_office.py`, and `tests/ledger/test_backup.py`.

**Cost.** One more record in a backup.

**What it rests on.** If the groups amend the floor to above the clock after the last backup, the office must have heard of that amendment, as it does at any command while a relay is up.

**An independent review** read the fix, and found nothing beyond what it rests on.

**Still open**, and expected to fail: `test_a_restore_voids_a_key_of_an_amendment_that_the_office_missed` in `bugs/ledger/test_gaps_on_paper.py`. It shows that the restored floor is below the amended one.
