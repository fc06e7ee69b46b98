# J-29: at five times its capacity the ledger collapsed

**Status: partly fixed.**

**Found by** [a benchmark of the seats](../runs/where-overload-goes.md).

**How it showed.** It confirmed 9 draws of 600 a second. With the draws mended, it still did a quarter to a half of its best, and had not recovered 21 s after the load fell.

**Cause.** Nobody refused work in time. Gateways' batches grew until none could end before its caller gave up, and were then sent again. Seats decided blocks faster than they applied them, and every reading waited behind those.

**Fix.** [A draw is one call](../decisions/a-draw-is-one-call.md), and issuers hold back. [Blocks are short and fair, and a gateway takes what the ledger has lately saved](../decisions/the-seats-under-overload.md).

**Cost.** A gateway refuses a burst, with a hint, if the last batch's pace says that it would take over 2 or 3 s. It never does so below 128 tickets.

**Tests.** `tests/gateway/test_slow_ledger.py` and `tests/seats/test_overload.py`.

**The benchmark** now gives 71%, 92% and 112% of its best, and recovers in 1 to 9 s. The goal is 90% in every run, and draws take more than their share of it.
