# T-review-7: a gateway remembered for good that a token had no record

**Status: fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** By reading, and then in the simulator's seed 2 at 68b632ac. Another gateway's charge landed late. This one went on saying that ticket 0 was next, so the paid ask waited as a newcomer, and failed.

**Cause.** `RefusingRecords` answered from memory, and nothing made it look again.

611b9ff3 believed an absence for 4 s, and twice as long each time. That mended seed 2 and broke seed 172: asks whose charge was in doubt kept taking seats with ticket 1, and none got its charge in. It was undone.

**Fix.** Memory now refuses only what can never change. A ticket that the ledger could yet take goes there without seats, up to 32 in a batch, and gets them once it is saved. If a flood takes those places, the client is told that ticket 0 is next, and [its signed offer](../decisions/the-offer-is-the-acceptance.md) gives that the same precedence.

**Test.** `test_a_gateway_does_not_remember_for_good_that_a_token_had_no_record` and the next, in `tests/gateway/test_offers.py`. It costs the ledger up to 32 more reads in a batch.
