# W-restore-3: what gateways send again is lost if its key has retired since the backup

**Status: open.**

**Found by** an independent test of [the copybooks](../decisions/a-copybook-at-each-writer.md).

**How it shows.** A question is answered after the last backup, its token key retires, and every seat loses its disk. After the restore its committee has no pay, and its credit is returned as unspent. The gateway logs the record as settled.

**Cause.** The new ledger starts at the latest roster's floor. The books take no new charge or draw under a retired key, and a row that they can never take counts as settled.

**Not tried.** A lower floor would make retired tokens good again. The books would need a time after a restore in which they take such rows and hold the fold back, with proof that an earlier ledger confirmed each. Or the restore could read the copybooks as files. The runbook now says that these rows are lost.

**Test.** `test_work_is_entered_though_its_key_retired_after_the_backup` is expected to fail.
