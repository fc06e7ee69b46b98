# V-limits-1: during a fold, the loss of one seat stopped the ledger

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** Two slower seats fell up to 420 blocks behind during the monthly fold. When a fast one was killed, no write was confirmed for the 60 s that were watched.

**Cause.** A seat asked for the next block of a fold as soon as its own books were ready. A reply needs five seats with current books.

**Fix.** During a fold each seat tells the others of every block that it has applied. While any seat that is heard is over two blocks behind:

- nobody asks for a block only for chores;
- a block of calls is marked *light*, and folds 8 keys in place of 100. It still folds one more for each KiB of its calls, so that folds keep up with what is written.

The mark is a new field of the block, and blocks without it give the same books as before.

**W-seats-1.** An independent test of this fix found that a seat with a closed port, which is heard but gets no block, held every fold to a crawl. Now only books that have risen in the last 20 s are waited for. `test_chores_do_not_wait_for_books_that_stand_still` shows it.

**What it costs.** A fold goes at the slowest seat's pace. A liar can slow it to that of light blocks, which gateways bring with every batch, but cannot stop it.

**Tests.** `test_chores_wait_for_the_slowest_books_but_not_for_a_seat_that_is_away`, in `tests/seats/test_health.py`, and `test_a_light_block_folds_few_records`, in `tests/ledger/books/test_members.py`.

**The first script** now passes, and so does its control. With one seat away, the longest wait for a grant was 3 s, on crowded cores.
