# T-ledger-12: with 40,000 codes, making or revoking one holds up every member's draws for some seconds

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With 40,000 codes, making or revoking one holds up every member's draws for some seconds.

**Cause.** An issuer lists all the codes after any change, and each draw waits for that.

**Fix.** An issuer asks only for the codes that were written since its copy. A member's draw that finds the copy behind starts the next look at once, where it had waited up to 2 s for the clock.

**Test.** `test_after_a_change_a_draw_waits_neither_for_the_clock_nor_for_every_code`.

**Cost.** To filter them, etcd loads all the codes, so the gate allows it for no other keys. An issuer holds the hashes in memory once more.
