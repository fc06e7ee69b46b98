# V-ledger-8: an outage charged askers who had left

**Status: partly fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** Two seats were away, and a third one's disk hung as a batch set off. The asks failed after 90 s. When the disk went on, the askers were charged.

**Cause.** A seat checked a block's time before the sync, and signed its prevote whenever the sync ended.

**Fix.** It checks the block again after the sync, and votes for nil if its time has passed. The next round's block holds only calls whose callers still wait.

**Test.** `test_a_call_that_a_hung_disk_has_outlasted_is_never_saved`, in `tests/ledger/agreement/test_slow_seats.py`.

**The gap.** If the outage begins between a block's prevotes and its precommits, the block is locked, and is decided however late. That moment is one sync and one round trip long in each block. `test_a_call_that_was_locked_as_a_disk_hung_is_never_saved` is expected to fail.

No rule of voting can close it. The four sound seats cannot tell that case from one in which the fifth precommitted and the writer was told "saved", so they must decide the block. Nor can the books void it by the next block's time: a charge that was confirmed just before an outage looks the same there, and its committee has worked. What is left to try is a refund in the accounts, for a token whose every ticket has counts of 0.

**The first script** now passes, and so does its control: there were 7 answers, and 7 charges both before and after the disk went on.
