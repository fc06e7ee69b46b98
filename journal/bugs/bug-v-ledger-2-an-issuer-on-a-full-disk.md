# V-ledger-2, V-limits-3, V-limits-6, R-2, R-11: an issuer exited on a full disk, or ignored a failed save

**Status: partly fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** After a full disk and a restart, a capped code drew its cap again. A change of any code, or a new token key, ended an issuer whose disk was full. And a save of the counts never ended while draws kept coming.

**Cause.** A failed write was either hidden and forgotten, or not caught at all.

**Fix.** An issuer works from memory. Counts, lists and codes that could not be saved are logged, and tried again every minute and at its exit. A save writes each group once. While counts cannot be saved, a capped code's new draws are refused with 503, so that its wallet goes to another issuer. An issuer votes for no token key that it cannot save. No draw waits for the counts to be saved.

**Cost.** If every issuer's disk is full, capped codes draw nothing.

**What remains.** Counts are saved once a minute, so a kill, or a restart on a disk that has just filled, forgets that minute's. A cap also goes only by the counts of the last full hour, in whole 50s ([U-affairs-1](bug-u-affairs-1-a-cap-times-a-members-draws.md)). So the first script, which draws three times a cap of 10 within minutes, passes the cap with or without a full disk, and cannot judge this fix.

**Tests.** The first three of `tests/issuer/test_bad_days.py`. Its last is expected to fail.
