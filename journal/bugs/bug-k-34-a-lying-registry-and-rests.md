# K-34: while one registry is away, a lying one can have a complaint rest two honest machines, or end a rest early

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** While one registry is away, a lying one can have a complaint rest two honest machines, or end a rest early.

**Cause.** An older entry stands on two registries' word.

**Open.** `test_nor_while_another_registry_is_away`, in `registry/test_ordering.py`, shows the first half. The host tells each of the two honest registries another complaint, and each finds the other's void.

We weighed one cure, and did not build it: each registry also keeps the other's rival, so that the ledger orders the two. Without a bound the liar could flood the log with void complaints. With one, it can feed a registry rivals until the bound is reached, and have the next placed first. So a rival must also be taken whenever the ledger has placed it.
