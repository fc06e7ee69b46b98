# T-operators-7: one amendment with new keys for three groups stopped the ledger

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Every command took it. Three replicas stopped, three empty ones started, and no amendment could undo that.

**Cause.** The review compared seats by their addresses, where the ledger also goes by the group's key.

**Fix.** The review tells seats apart with the ledger's own `holder_in`, so only one replica's group may take new keys in an amendment. That is its only cost.

**Test.** The case "new keys for two replicas' groups" in `tests/ops/test_review.py`.
