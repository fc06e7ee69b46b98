# U-overload-1, R-7, R-8: far past the ledger's capacity, nearly all draws failed

**Status: fixed, but for a gap.**

**Found by** `blindpair bench seats`, with replicas on a fifth of a core. R-7 and R-8 were found by an independent reading of f22a852b.

**How it showed.** Offered five times their capacity, the replicas confirmed 9 draws a second in time, where they had confirmed 171. Nothing was lost: a draw that was paid late is repeated for nothing.

**Cause.** This is the draws' half of [J-29](bug-j-29-the-ledger-collapsed-under-overload.md). A draw waited for the ledger five times in turn, and issuers never held back. Those that they sent were the nearest to giving up (R-7), and their rounds fell on the gateways' boundaries (R-8). [Four smaller cures](../runs/where-overload-goes.md) gained nothing.

**Fix.** [A draw is one call](../decisions/a-draw-is-one-call.md), which the books carry out. An issuer takes only what fits in its next call, refuses the rest at once, and drops what has too little time left. Its rounds fall between the boundaries. That entry has the figures and the costs.

**The gap.** At five times the capacity, three runs served 191 to 377 draws a second, where the old code served none. But charges kept only 82 to 100% of their best, against a goal of 90%.

A store's sender also hid its own errors, which callers then saw as "no majority". Each caller now gets the error.

**Tests.** `tests/issuer/test_overload.py` plays the ledger's pace, and `tests/ledger/books/test_draw_calls.py` has the books' rules. Only the benchmark measures the rates.
