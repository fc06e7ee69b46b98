# N-meter-1: a second try that came after two minutes was charged again

**Showed.** A client is cut off for three minutes, while its committee finishes, or fails far ahead of it. Its second try was told that the token buys no more. Release 0.2.0 did the same.

**Cause.** A gateway that forgets an attempt settles it as if all had been sent, and closes the record. To settle at what was really sent would let a relay mark a record by cutting one link.

**Fix.** The true count goes into the record, sealed under the token's signature, which the ledger never sees (`ledger/receipts.py`). Every write has a new receipt of one size.
A retry brings the signature, so its gateway opens the receipt and gives back what never left. That also undoes the closing, and the gate checks the step by the opening. An answer that was all handed over stays closed for good.
An attempt that its client objected to no longer closes its record.

We had argued that three rules cannot all hold: the record does not show whether the client fetched; a finished answer's record closes after 120 s; a closed token yields nothing.
The argument took it that what a record does not show, it cannot hold. But it stands all the same, and the third rule is now broken: [N-check-8](bug-n-check-8-a-closed-token-reopens.md).

**Tests.** `tests/gateway/test_waste.py::test_a_client_that_was_away_for_three_minutes_continues_on_its_token`, `tests/gateway/test_receipts.py`, and the second toy of `tests/ledger/test_meter.py`.

**Cost.** 20 bytes an entry, in a new format. A gateway that was shown the token can read its receipts. A client that leaves part of its answer unfetched can spend the balance at any later time.

**Tried before, and undone.** To keep attempts for ten minutes only moves the limit. To settle in the open at what was sent fails `test_the_ledger_ends_the_same_whether_or_not_the_client_fetches`.

**What remains.** If the one reply that ends an answer is lost, and the client then stays away for two minutes, its gateway has sent everything and the record closes.
A last acknowledgement would mend that, but any client could withhold it, and no record would then have to close. `test_receipts.py` has it as an expected failure.

**An independent review** found no way to tell from the ledger whether a client had fetched, unless it retries. A new test shows that for a token that has lost output, too, with some of the ledger's replies lost.
By reading, no pad is used twice, since each attempt has a random nonce and counts its receipts, and an issuer cannot make the signature without its salt.
It found a further remainder, now an expected failure. A committee finishes while its client is away, and that is waste. So an answer of 300 whose client missed most of three tries was charged again, and by arithmetic two suffice if it fetched nothing.

Seed 6224 of the simulator reported a record that was never closed, and the checker was wrong. The ledger had saved the charge and lost its replies, so the answer was accepted later, and its record closed 120 s after that.
The checker now counts from acceptance, but only if the ledger was failing when it saved the charge, and from at most 10 s after that outage.

**The receipts blunted the linking attacker.** Its control test failed: with a planted leak it linked 13% of askers, where it had linked 33%, since new receipts are written by the clock and hid the debits among them.
A replica can tell the two apart, so the attacker now also follows the debits alone. It links 26% with the leak, and 8% without, as before. On real processes it still sees only all writes together.
