# T-review-9: one relay that was behind in an upgrade stopped every question

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** By reading only. It takes a folder of 0.4.0, and one relay that is behind or lies.

**Cause.** The mirror kept that relay's `NotUpgraded` for good, though another had since served the upgrade.

**Fix.** Any roster that the client holds disproves that error. The page has no such state.

**Test.** `tests/client/test_mirror_follows.py`.

**Cost.** None.
