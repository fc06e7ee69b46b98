# N-ledger-4: after a large `token_key_floor`, nothing was folded again

**Status: fixed.**

**Found by** an independent review of L14's fix, by reading.

**How it showed.** By reading, and then in a test. With the floor amended to a billion, the fold went through the unused numbers one by one, at over 2 s each. Later keys' records would have stayed until the ledger was full.

**Cause.** Only a restore moved `folded_below` by more than one.

**Fix.** When the floor is more than four ahead, the fold asks which numbers have records, and goes to the next of those.

**Test.** `test_the_fold_skips_the_numbers_that_an_amendment_left_out`, in `tests/ledger/test_accounts.py`.

**Cost.** After such an amendment, one etcd walks the tokens' keys a few times, and holds up writes meanwhile. That was not measured at size.
A gateway that has made up records under very many numbers can still slow the fold, which is part of [N-gate-1](bug-l3-one-write-spoilt-the-ledger.md).
