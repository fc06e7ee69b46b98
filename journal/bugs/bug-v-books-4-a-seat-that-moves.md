# V-books-4: two amendments that moved a group between seats blocked later changes

**Status: fixed.**

**Found by** an independent test of f22a852b.

**Cause.** The books always changed the first place that differed. If its new holder still sat in a later place, the list named one key twice, and no seat would vote for it.

**Fix.** A seat that moves leaves its old place in the same step, and that place gets its own new holder. Each step still changes one key at most. The rule differs only where the old one gave a list that no block could hold, so old blocks give the same books.

**Test.** `test_a_seat_that_moves_to_an_earlier_place_is_never_named_twice`, in `tests/ledger/books/test_members.py`.

**The first script** now passes, and so does its control.
