# V-clients-5: `/health` was 200 while every question failed

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** With a full disk or a spoilt wallet, questions got 502 or 400, and `/health` stayed at 200.

**Cause.** The check looked at the wallet only after a draw had failed.

**Fix.** It locks and reads the wallet, and writes as many bytes to a file with no name. A spoilt wallet gives 503, with its whole path.

**Cost.** A small write that is never synced, for each check.

**Test.** `test_health_fails_with_the_wallet`, in `tests/client/test_true_causes.py`.

**The first script** passes, and so does its control.
