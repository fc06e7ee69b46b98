# U-record-5, J-5: a restore from a backup alone loses the last charges

**Status: fixed, but for a gap.**

**Found by** [the recorded runs](../runs/the-named-runs-of-0-7-0.md), as it was under 0.6.0.

**How it showed.** The act `restore` gives up all seven replicas' disks, and restores a backup that is at most 4 s old. One run lost 7 charges, and another 14 and a draw of 16. Their askers had their answers, and their committees went unpaid. With a daily backup it would be a day's charges.

**Cause.** Only the seats kept them.

**Fix.** Each gateway and issuer syncs what it saw confirmed to [a copybook](../decisions/a-copybook-at-each-writer.md), before it lets output or a signature go. It sends all of that to any ledger of another name, whose ordinary rules check it. A gateway settles a token's old record before it reads that token for a new ticket, so it never takes one of its own spent tokens for unspent.

**Cost.** One sync for each batch that has a ticket, after the committees have started: 0.4 ms for one charge and 10 ms for 150, at the median. A charge takes 943 bytes of the disk, and four million are kept at most. A charge that is sent again is dated anew, so its fifth and later tickets open later.

**The gap.**

- A token can reach *another* gateway before its own has sent the record again. It is charged once, but buys a new answer, and its first committee stays unpaid: a record has one entry for each ticket's number.
- What only a lost or full disk knew is lost. So is a charge under a key that was retired between the backup and the restore, since no ledger takes one.
- A machine that was seated only between the backup and the restore has no payout row, so its shares count as unlisted.

**Tests.** `tests/ledger/test_copybook.py`, in which `test_and_both_of_its_committees_are_paid` is expected to fail. The earlier expected failure wrote a charge with no gateway at all, so nothing could have kept it. `python -m tests.support.restore_drill FOLDER --alone` plays it under load, on real processes. There 22 answers had 22 charges and exactly their pay, and all 84 drawn tokens were debited.

**W-gate-1.** An independent test of this fix flipped one bit in an issuer's file. A draw was debited twice under its changed key, or held back the sound ones in its batch, or stopped the issuer at every start. SQLite has no checksums. Each row now has one, over its key too, and a row that fails is left out. `test_a_damaged_row_is_left_out_and_costs_no_other` shows it.

The three tests of the upgrade that restore an old backup expected the loss. They now demand the balances, tickets and pay as they were just before the restore.
