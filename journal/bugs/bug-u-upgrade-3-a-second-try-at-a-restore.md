# U-upgrade-3: a second try at a restore salvaged the abandoned ledger

**Status: fixed.**

**Found by** an independent test of b6a51a88.

**How it showed.** The office restored with too few files, and began again before step 4. Pay fell from 128 shares to 64. `finds/upgrade/rests_and_second_tries.py 3` showed it in 3 runs of 3.

**Cause.** `group salvage` took the newest former ledger that had accounts, though that one had never served.

**Fix.** While there is an earlier one, it passes over a ledger that was restored and holds no registry's statement. The group's own bundle could not decide this, since the others may have opened a ledger whose last bundle it missed.

**Test.** `test_a_second_try_at_a_restore_salvages_the_ledger_that_was_lost`.

**The gap that this left.** A ledger in which the office had changed an account or a code was not passed over, since that lost those changes (U-seals-3). The earlier one was then not read: a balance of 1,530 came back as 1,030.

**Its fix.** A salvage now takes from both. The office's changes are the keys whose versions are later than the restore's last write. They go into the same file, and a restore merges them as it does the grants in the office's folder. If no earlier ledger can be read, the abandoned one is salvaged whole.
Two whole ledgers in one file would not do: once they have folded different records, the restore refuses them, and nobody could name just one.

The test now has two abandoned tries, one with a grant. Its earlier form was the first of them.
