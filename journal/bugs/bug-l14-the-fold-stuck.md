# L14: records with many committees stopped the fold for ever

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** 64 neighbouring records that paid 2,048 machines were never folded, nor was any later key.

**Cause.** A slice was 100 records, however many payouts they changed, and etcd allows 2,048 operations in a transaction.

**Fix.** A slice is also bounded in bytes. Each machine takes 32 bytes of a record, so that bounds the payouts whatever the meter's limits are.

**Test.** `bugs/ledger/test_large_ledger.py::test_records_with_many_committees_are_folded`.

**Cost.** None for ordinary records, of which 100 still fit.

**An independent review** found that the fold also [crawled after a large floor](bug-n-ledger-4-a-fold-that-crawled.md).
