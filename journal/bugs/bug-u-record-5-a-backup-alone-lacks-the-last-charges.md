# U-record-5, J-5: a restore from a backup alone loses the last charges

**Status: fixed, but for a gap.**

**Found by** [the recorded runs](../runs/the-named-runs-of-0-7-0.md), as it was under 0.6.0.

**How it showed.** The act `restore` gives up all seven replicas' disks, and restores a backup that is at most 4 s old. One run lost 7 charges, and another 14 and a draw of 16. Their askers had their answers, and their committees went unpaid. With a daily backup it would be a day's charges.

**Cause.** Only the seats kept them.

**Fix.** Each gateway and issuer syncs what it saw confirmed to [a copybook](../decisions/a-copybook-at-each-writer.md), before it lets output or a signature go. It sends all of that to any ledger of another name. A gateway settles a token's old record before it reads that token for a new ticket, so it never takes one of its own spent tokens for unspent.

The ordinary rules could not take a record whose token had reached *another* gateway first, so its committee stayed unpaid. Now [a receipt carries it in](../decisions/receipts-carry-rows-into-the-next-ledger.md), as a *rival*: it pays, and charges nobody. A stub still tells two charges apart by their dates, and an old charge that has gained a ticket since the restore leaves none. A merge keeps rivals too, where it used to drop one of the two entries.

**Cost.** One sync for each batch that has a ticket, after the committees have started. The decisions have the figures.

**The gap.**

- Until its gateway is back, a spent token buys a second answer at another. The ledger cannot tell that gateway from one that is lost for good, and a spent token from an unspent one, so it could only refuse every token meanwhile. It takes a changed client or a copied wallet. The token is charged once, and both committees are paid.
- What only a lost or full disk knew is lost.
- If that gateway is lost, a late salvage brings its rival only while the key is not folded. A trace does not say which entry it stands for.

**Tests.** `tests/ledger/test_copybook.py`, `tests/ledger/test_reentry.py` and the model. `python -m tests.support.restore_drill FOLDER --alone` plays it under load, on real processes. There 27 answers had 27 charges, each with exactly its pay, and all 84 drawn tokens were debited.

**W-gate-1.** An independent test of this fix flipped one bit in an issuer's file. A draw was debited twice under its changed key, or held back the sound ones in its batch, or stopped the issuer at every start. SQLite has no checksums. Each row now has one, over its key too, and a row that fails is left out. `test_a_damaged_row_is_left_out_and_costs_no_other` shows it.

The three tests of the upgrade that restore an old backup expected the loss. They now demand the balances, tickets and pay as they were just before the restore.
