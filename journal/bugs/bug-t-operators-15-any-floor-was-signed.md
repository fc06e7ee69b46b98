# T-operators-15: groups signed a `token_key_floor` that none could follow

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** 4294901760 was published, after which no stolen key could be voided.

**Cause.** The check that the runbook names had been taken out.

**Fix.** No group signs a floor that is over 604,800 above both the present floor and the Unix time. It costs nothing.

**Test.** The case "a floor that none could follow" in `tests/ops/test_review.py`.
