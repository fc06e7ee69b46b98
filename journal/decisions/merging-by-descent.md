# Copies of the ledger are merged by their descent

**Status: holds.**

**The problem.** A fold turns named records into sums. A restore had five guesses at which sums stood for which records, and passed over any copy that fitted none. Five independent tests each found a history in which a guess was wrong. Backups and seats' disks were given up on guesses of the same kind: "it has all the grants", and "the next disk is empty".

**The rule.** One thing proves that a copy is held elsewhere, and the restore, the daily backup and the salvage all use it (`ledger/copies.py`).

- A copy's *mark* is made of what only grows: credits drawn and charged, then what is folded, then tickets.
- A restored ledger notes its *descent*: the mark of each ledger that went into it.
- Two ledgers that neither holds are joined over the *start* that has just what they share. The office now keeps every start, and not only the last.
- A restored ledger keeps 9 bytes of each token and draw that it folds under the keys that were live at its restore. Those are the only ones that a late disk can have too.
- Whatever cannot be joined exactly is refused, with both files' names and sums.

| Option | Outcome |
|---|---|
| Rank by the ledger's revision | Earlier backups have none, and an old replica's has no checksum. The mark needs no new field |
| Refuse every merge with a ledger that has folded | Exact, but what only the late disk holds is lost. Gateways and issuers now send their writes again, so an overlap is the usual case |
| Have the office keep its last backup before each fold | It may have taken none |
| Keep stubs for good | 21 bytes for each of up to 100 million tokens. Traces stop at 16 MiB a key, which is about 1.8 million names. Past that, a merge that needs one is refused |
| Merge sorted streams | Earlier restores wrote their draws in no order, and a join needs three copies by name. A temporary SQLite file does both |
| Drop a draw that the balance does not cover, as before | That loses a confirmed write. The group now owes it |

**The model** (`tests/support/operators.py`) knows every fact, and which file holds it. On f22a852b it failed in 16 histories of 20. Without grants it failed in 10, by erased backups. Without backups too it failed in 2, by a lost draw and a wrong charge.

**Our wrong guesses,** which it found in 15 of the first 400 histories of the new code:

- A start with no records was taken for a backup of 0.5.0, so a late disk's records were summed without their names, and a third ledger brought them again.
- A start's record was taken as folded whole if any of its tickets was.
- A merge could bring back the stub of a retired key, which then contradicted its record.

Other seeds found a fourth: with no start, a record that both ledgers had was dropped from one because the other had folded it.
