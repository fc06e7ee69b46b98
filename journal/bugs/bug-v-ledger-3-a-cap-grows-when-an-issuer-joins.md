# V-ledger-3: a cap grows when an issuer joins

**Status: open.**

**Found by** an independent test of f22a852b.

**How it shows.** With one issuer, a code drew its cap of 20. An amendment added a second issuer, and the code drew 10 more in that month.

**Cause.** `part_of_cap` in `issuer/tallies.py` divides a cap among the present issuers, whatever the earlier ones have sold. No issuer knows another's counts.

**Not tried yet.** Divide by the configuration that was in force as the period began. A new issuer would then sell nothing to capped codes until the next, and a departed one's part would be lost.

**Test.** `tests/issuer/test_caps_across_issuers.py`, expected to fail.
