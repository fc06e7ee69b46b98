# T-record-3: a restore debited one draw twice

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A draw lost its reply before the backup, and was repeated after the restore. The group paid 64 credits for 32 tokens.

**Cause.** A backup had the debit, and not the draw's id.

**Fix.** It holds the draws. It takes just those that are no later than the balances that it read, so the two agree under load.

**Test.** `test_a_draw_that_is_repeated_after_a_restore_is_debited_once`, in `tests/ledger/test_backup.py`. `test_every_kind_of_key_is_backed_up_or_listed_as_needless` guards the whole kind.

**Cost.** A record for each draw under a live key.
