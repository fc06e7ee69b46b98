# U-upgrade-3: a second try at a restore salvaged the abandoned ledger

**Found by** an independent test of b6a51a88.

**How it showed.** The office restored with too few files, and began again before step 4. Pay fell from 128 shares to 64. `finds/upgrade/rests_and_second_tries.py 3` showed it in 3 runs of 3.

**Cause.** `group salvage` took the newest former ledger that had accounts, though that one had never served.

**Fix.** While there is an earlier one, it passes over a ledger that was restored and holds no registry's statement. The group's own bundle could not decide this, since the others may have opened a ledger whose last bundle it missed.

**Test.** `test_a_second_try_at_a_restore_salvages_the_ledger_that_was_lost`.

**What remains.** A ledger in which the office has changed an account or a code is not passed over, since that lost those changes (U-seals-3). The earlier one is then not read. A cure would salvage both. No test shows this gap.
