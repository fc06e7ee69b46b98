# V-books-6: keys that lived under 90 s were never folded

**Status: fixed.**

**Found by** an independent test of f22a852b.

**Cause.** The books kept one coming floor, due 90 s after it was published. Each later floor replaced it.

**Fix.** They also keep the oldest floor that is still to come, which rises at its own time. This holds from the block that brings a configuration of protocol 9, so earlier blocks give the same books.

**Test.** `test_a_floor_rises_although_later_ones_keep_coming`, in `tests/ledger/books/test_members.py`.

**The first script** now passes under protocol 9, and still showed the bug under protocol 8.
