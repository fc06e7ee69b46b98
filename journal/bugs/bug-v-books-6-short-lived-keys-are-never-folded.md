# V-books-6: keys that lived under 90 s were never folded

**Status: fixed.**

**Found by** an independent test of f22a852b.

**Cause.** The books kept one coming floor, due 90 s after it was published. Each later floor replaced it.

**Fix.** They also keep the oldest floor that is still to come, which rises at its own time. This holds from the block that brings a configuration of protocol 9, so earlier blocks give the same books.

**Test.** `test_a_floor_rises_although_later_ones_keep_coming`, in `tests/ledger/books/test_members.py`.

**The first script** now passes under protocol 9, and still showed the bug under protocol 8.

**W-seats-2.** An independent test of this fix found that an old block which retires a key replayed to other books. The new rule read the floor before it tested the protocol, and what a call reads is counted in its caller's share: 9 bytes. The read now follows the test. `test_a_block_of_an_earlier_protocol_reads_no_row_more_than_it_did` shows it.
