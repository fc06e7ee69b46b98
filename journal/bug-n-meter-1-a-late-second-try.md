# N-meter-1: a second try that came after two minutes was charged again

**Showed.** A client is cut off for three minutes, while its committee finishes, or fails far ahead of it. Its second try was told that the token buys no more. Release 0.2.0 did the same.

**Cause.** A gateway that forgets an attempt settles it as if all had been sent, and closes the record. To settle at what was really sent would let a relay mark a record by cutting one link.

**Fix.** The true count goes into the record, sealed under the token's signature, which the ledger never sees (`ledger/receipts.py`). Every write has a new receipt of one size.
A retry brings the signature, so its gateway opens the receipt and gives back what never left. That also undoes the closing, and the gate checks the step by the opening. An answer that was all handed over stays closed for good.
An attempt that its client objected to no longer closes its record.

We had argued that three rules cannot all hold: the record does not show whether the client fetched; a finished answer's record closes after 120 s; a closed token yields nothing.
The argument took it that what a record does not show, it cannot hold. But note how the promises must now be read: an answer is *finished* once it has been handed over, and `is_closed` alone no longer tells.

**Tests.** `tests/gateway/test_waste.py::test_a_client_that_was_away_for_three_minutes_continues_on_its_token`, `tests/gateway/test_receipts.py`, and the second toy of `tests/ledger/test_meter.py`.

**Cost.** 20 bytes an entry, in a new format. A gateway that was shown the token can read its receipts. A client that leaves part of its answer unfetched can spend the balance at any later time.

**Tried before, and undone.** To keep attempts for ten minutes only moves the limit. To settle in the open at what was sent fails `test_the_ledger_ends_the_same_whether_or_not_the_client_fetches`.

**What remains.** If the one reply that ends an answer is lost, and the client then stays away for two minutes, its gateway has sent everything and the record closes.
A last acknowledgement would mend that, but any client could withhold it, and no record would then have to close. `test_receipts.py` has it as an expected failure.
