# T-leads-6: `group withdraw` said "Withdrawn" though no disk had it

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With full disks and no ledger it exited with 0, and a restart of the registries undid it.

**Cause.** A registry hid the error, confirmed all the same, and never tried that write again.

**Fix.** It confirms a withdrawal only once its disk or the ledger has it. The notice counts at once all the same, and it goes on trying to save every lasting notice.

**Test.** `test_a_withdrawal_is_confirmed_only_once_it_is_saved`, in `tests/registry/test_never_back.py`.

**Cost.** The command must then be repeated.
