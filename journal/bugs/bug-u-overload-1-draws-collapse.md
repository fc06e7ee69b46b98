# U-overload-1: far past the ledger's capacity, nearly all draws fail

**Status: open.**

**Found by** `blindpair bench seats`, with replicas on a fifth of a core.

**How it shows.** Offered five times their capacity, the replicas confirmed 9 draws a second in time, where they had confirmed 171. Nothing is lost: a draw that was paid late is repeated for nothing.

**Cause.** A draw waits for the ledger five times in turn, and issuers never hold back. [The measurements](../runs/where-overload-goes.md) have four cures that gained nothing.

**Open.** No test shows it, since it is a matter of speed, which only the benchmark measures.
