# A lost ledger's receipts carry its rows into the next

**Status: holds.**

**The problem.** [Copybooks](a-copybook-at-each-writer.md) went back by the ordinary writes, which must refuse three things that were once confirmed: [a row under a key that has retired](../bugs/bug-w-restore-3-a-retired-key-takes-no-copies.md), [a ticket whose number has been used again](../bugs/bug-u-record-5-a-backup-alone-lacks-the-last-charges.md), and [a draw that the balance no longer covers](../bugs/bug-w-gate-3-a-draw-sent-again-waits-for-credit.md).

**The rule.** A row that the seats once signed for is entered, unless this ledger may have folded it away (`ledger/reentry.py`, `ledger/books/reentry.py`).

- The seats already signed a receipt for each ticket. Its leaf now also has the hash of the whole record, with its key's number and its date.
- `accounts/open-from` is the first key that takes such rows. A restore sets it to its copies' floor, and the fold raises it before it touches a key.
- Three of the present seats must have signed, or five of a lost ledger's. No receipt counts under a key that is later than the restore, so stolen seats' keys are soon useless.
- A row with no good receipt still goes by the ordinary writes.

| Option | Outcome |
|---|---|
| A lower floor after a restore | Retired tokens would be good again, and a key is often retired because it leaked |
| A window in which gateways may write under those keys, with no proof | One lying gateway and the thief of a key could then mint pay. Nor does it help a rival: a gateway could be paid for every ticket that a client signed in vain |
| The restore reads copybooks as files | The office would have to trust every gateway, and wait for all of them |
| The ticket's receipt as it was | It does not name the token. A holder could use one key for a live and a forged token, and enter the second by the first one's receipt. Each entry would also need a receipt of its own |
| Rivals inside the token's record | That changes every stored record, and cannot follow a stub. As a row of its own, filed like a token, a rival needs nothing new in folds, stubs or backups |

**Cost.**

- A receipt has 34 more bytes, and a stamp takes a seat 6.3 µs, where it took 3.6.
- A copybook's rows take 2,212 bytes, where they took 943, so its limit is 8.8 GB. They are kept 15 days longer. In two turns on a crowded machine, a batch of 150 took 4.3 and 4.8 ms of the processor, against 3.0 and 3.9, and was synced in 25 and 17 ms, against 15. The rows of one batch could share their signatures, which was not built.
- After a restore, no key that was live in the backup is folded for a key's life, and no record leaves a stub for ten minutes.

**Our wrong guesses,** which the model found (`tests/support/resending.py`). The first code merged wrongly in 10 histories of 200.

- We took merges to be untouched. But a ledger that was never restored folds without traces, and the next could now hold the same row by name. A ledger now notes the keys that began and retired in it, of which it has everything.
- At first only that ledger knew it. Its descendants must inherit the note.
- We took a stub to hide every rival. Its date tells two charges apart, since a receipt keeps the date.
- A merge may swap a record with its rival, so a later one could not go by the start. If either has folded that ticket since, it is refused.
- A count of folded charges was taken for damage if the pay had not risen with it, which is just what [a charge in vain](../bugs/bug-v-ledger-8-an-outage-charges-askers-who-have-left.md) does.

The code as it stands merged nothing wrongly in 500 histories on paper, with about nine restores each, and refused 4% of those. Nor did it in 40 on the real books.
