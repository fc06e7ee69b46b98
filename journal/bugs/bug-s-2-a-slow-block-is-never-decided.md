# S-2: a block that took over 10 s to arrive could never be decided

**Status: fixed.**

**Found by** an independent reading of f22a852b against CometBFT's specification.

**Cause.** Timeouts grew with the round, but a block's time had to be within a fixed 10 s in every round.

**Fix.** A block may be older by the round's wait for a proposal. Rounds pass only while a quorum take part, so an outage does not widen that.

**Test.** `test_a_block_that_takes_12_s_to_arrive_is_decided`, in `tests/ledger/agreement/test_slow_seats.py`, whose seats have a clock. The first script has its own copy of the old rule, so it cannot judge the new one.
