# W-restore-3: what gateways send again is lost if its key has retired since the backup

**Status: fixed.**

**Found by** an independent test of [the copybooks](../decisions/a-copybook-at-each-writer.md).

**How it showed.** A question is answered after the last backup, its token key retires, and every seat loses its disk. After the restore its committee has no pay, and its credit is returned as unspent. The gateway logs the record as settled.

**Cause.** The new ledger starts at the latest roster's floor. The books take no new charge or draw under a retired key, and a row that they can never take counts as settled.

**Fix.** A copybook keeps the seats' receipt with each row, and [the next ledger takes the row on that proof](../decisions/receipts-carry-rows-into-the-next-ledger.md), under any key that its copies had not retired. The floor stays, so no other token of that key buys anything. The fold of such a key waits for a key's life after the restore.

**Of the same kind.** A copybook erased a key's rows as soon as an amendment had retired two keys. It now waits until the current key is half its life old. And a machine that only the lost ledger had seen seated was not paid at the fold: a receipt now opens its payout.

**Cost.** See the decision.

**Tests.** `test_work_is_entered_though_its_key_retired_after_the_backup`, `tests/ledger/test_reentry.py`, and the model on the books. With only this trigger, the model failed in 11 histories of 12 before the fix.

**The first script** passes: four machines have 16 each again, and so they have in its control.
