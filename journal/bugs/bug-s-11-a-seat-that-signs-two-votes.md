# S-11: a seat that signs two votes is never named

**Status: open.**

**Found by** an independent reading of f22a852b.

A seat keeps only the last status of each other, and does not compare it with the one before. Safety does not need that. But no operator learns that one of the two faults is used up, as by a second copy of a seat on another server.

Nothing was tried. The pair of signatures would be a proof, which the status could check and show.

**Test.** `test_a_seat_that_signs_rival_votes_is_named`, in `tests/ledger/agreement/test_messages.py`, is expected to fail.
