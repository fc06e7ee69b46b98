# Gateways and issuers keep what they saw confirmed

**Status: holds.**

**The problem.** [A restore from a backup alone](../bugs/bug-u-record-5-a-backup-alone-lacks-the-last-charges.md) lost every draw and charge since the backup. More backups cannot help: the lost charges were 0.2 s old. But a gateway or an issuer saw each of them confirmed.

**The rule.** Each keeps the row as the ledger had it (`ledger/copybook.py`). A row is owed to every ledger but the one that was last seen to hold it. It goes back by the writes that any gateway or issuer may make, so the books have no new rule, and a lying copy can only leave something out.

| Question | Chosen | Turned down |
|---|---|---|
| How long is a row kept? | Until the ledger could take no write under its token key, and at most four million rows | Until the next backup. The office would have to tell the gateways, could lie, and may restore an older backup than its last. Every seat holds the same rows for as long, so a seizure learns nothing new |
| What waits for the sync? | The receipt, and so the output; and an issuer's signatures | The start, which has 2 s. Committees begin on the ledger's reading, as before |
| What if the disk is full or hangs? | The work goes on, after 1 s at most. The rows wait in memory, and the log says so | Refusing work. Seven seats hold the row, and one spare's disk would stop a gateway |
| May a gateway serve before all is sent? | Yes. It looks up each batch's tokens first, while anything is owed | No. Its askers would go to other gateways, which know nothing of their tokens |
| In what order? | The newest first, 256 at a time | The oldest first, which the backup has anyway |
| The file | SQLite | A log to append to. The look-up would need an index of millions in memory |
| A draw that the group cannot pay for yet | It is sent again, each minute, until the grant is back | Dropping it. Its tokens are out |

**Since changed.** Rows now go back [with their receipts](receipts-carry-rows-into-the-next-ledger.md), and by the ordinary writes only without one. The figures below are from before that. A new ledger cannot wait for all gateways instead: their groups accept a restore hours apart.

**Measured,** on a crowded machine, with 100,000 rows in the file and 100 batches of each size.

| Charges in a batch | Median | Worst | Processor |
|---|---|---|---|
| 1 | 0.4 ms | 8 ms | 0.3 ms |
| 150 | 10 ms | 89 ms | 6 ms |

A row takes 943 bytes. So the limit is 3.8 GB: eleven hours of a gateway that takes 100 questions a second, or four days at 12. A home's disk will sync more slowly than this one.
