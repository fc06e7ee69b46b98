# N-ledger-2: one gateway could stop every batch of another

**Status: fixed.**

**Found by** an independent review.

**How it showed.** In an independent review's test, a gateway changed one token's record between each read and write of an honest gateway. Every try of the whole batch failed, so the honest one could charge nobody.
It takes one token, which an accomplice shows to the honest gateway, and only steps that the gate allows.

**Cause.** 128 tokens share one compare-and-set, and a batch stands or falls whole.

**Fix.** After two lost tries, each token is written by itself, all in one entry of the log. One that loses eight more is refused as superseded.

**Test.** `test_a_gateway_that_keeps_rewriting_a_record_holds_up_no_other_token`, in `tests/ledger/test_gate.py`.

**Cost.** None without conflicts. A cheater can still delay a batch by twenty round trips.
