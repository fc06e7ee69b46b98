# V-ledger-8, X-money-2, X-money-3: an outage charged askers who had left

**Status: partly fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** Two seats were away, and a third one's disk hung as a batch set off. The asks failed after 90 s. When the disk went on, the askers were charged.

**Cause.** A seat checked a block's time before the sync, and signed its prevote whenever the sync ended.

**Fix.** It checks the block again after the sync, and votes for nil if its time has passed. The next round's block holds only calls whose callers still wait.

**Test.** `test_a_call_that_a_hung_disk_has_outlasted_is_never_saved`, in `tests/ledger/agreement/test_slow_seats.py`.

**A locked block.** If the outage begins between a block's prevotes and its precommits, the block is locked, and is decided however late. That moment is one sync and one round trip long in each block.

No rule of voting can close it. The four sound seats cannot tell that case from one in which the fifth precommitted and the writer was told "saved", so they must decide the block. Nor can the books void it by the next block's time: a charge that was confirmed just before an outage looks the same there, and its committee has worked.

So an asker who has left is still charged, and the accounts undo it only at the fold, up to 90 days later. Such a committee gets no receipt in time, gives nothing, and signs counts of 0. **The fold cancels a charge whose every ticket pays nothing,** and its credit returns with the key's unspent credit. That is just what would have become of a token that was never charged, since its asker does not use it again. The rule covers any other charge that bought no output.

**X-money-2.** An independent test showed that this alone changed nothing: 3 credits were paid for 1 answer. The committee starts on trust, and its hosts counted what they had *computed*, though they held it back and then threw it away. Our test had signed the zeros by hand. A host now counts its output only once it has the receipt, and otherwise 0. A dealer still counts all that it dealt for, or a gateway could give only the hosts their receipts, take the answer, and have the dealers void the pay.

Its script now passes: four charges, three with counts of 0, and after the fold 1 credit for 1 answer. So does its control.

**X-money-3** is another way to such a late charge: two paused seats wake as the disk goes on, and find the gateway's last repeats in their sockets. By reading, those pass for as long as their date is within 30 s. Its script showed it when they woke 10 s after the askers had left, and not in two runs with 55 s. It judges before any fold, so it goes on showing; the cancel was not run on that case. Our first guess was that the others' old reports turn a woken seat's time back. `Peers.clock_s` does follow them, but a guard against that changed neither result, and was left out.

**Cost.** Work that a slow ledger makes a committee throw away is no longer paid. The charge shows until its key is folded, and its record leaves no stub before then, since it may yet buy an answer. Two members who sign 0 falsely could already void their own pay; now that credit also returns, to all groups by their draws. A charge is cancelled even if [a rival](bug-u-record-5-a-backup-alone-lacks-the-last-charges.md) of it gave output. If the counts are lost, as in [U-pay-1](bug-u-pay-1-a-lost-count-overpays.md), it stands.

**Tests.** `test_output_that_never_had_its_receipt_counts_for_nothing` and the two after it, `test_a_charge_that_bought_no_output_comes_back`, and the model, which failed in all 12 histories before. The charge itself is still made, so `test_a_call_that_was_locked_as_a_disk_hung_is_never_saved` is still expected to fail.

**The first script** now passes, and so does its control: there were 7 answers, and 7 charges both before and after the disk went on.
