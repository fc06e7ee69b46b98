# N-meter-1: a second try that came after two minutes was charged again

**Status: fixed.**

**Found by** the maintainers, with a test that they wrote while fixing other bugs.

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

**A lost last reply.** If the one reply that ended an answer was lost, and the client stayed away for two minutes, its gateway had sent everything and the record closed for good.
A last acknowledgement would not do, since any client could withhold it. Instead that reply now has at most 8 output tokens, and the closing write [keeps them](bug-h1-an-answer-died-with-its-gateway.md) for the second try. The record does not change again.
Tests: `test_a_client_that_missed_only_the_last_reply_continues_three_minutes_later`, and `test_a_closed_record_keeps_a_last_reply_of_any_answer_and_no_more` in `tests/gateway/test_kept.py`.

A closed record takes about 380 bytes in place of 220, and an answer from a fast committee 1 s more. To win that second back for a client that returns late, receipts are renewed more often in the last 18 s: 24 to 28 writes an answer, in place of 22 to 26.

Kept output opens only with its attempt's keys, so a second try from another process was still charged. An independent review found that the keys can pass as the token does, in memory, and [they now do](bug-h1-an-answer-died-with-its-gateway.md). The first test above has that case.

**What remains,** as an expected failure in `test_receipts.py`.

- A committee finishes while its client is away, and that is waste. So an answer of 300 whose client missed most of three tries is charged again, and by arithmetic two suffice if it fetched nothing.
  A client that reads from an accomplice host sends the very same polls, so to forgive more gives back [H2](bug-h2-one-token-bought-eight-answers.md)'s eight answers. To stop the committee would show it, and the ledger, that a client had gone.
  **Tried, and not kept.** We kept in the record up to 500 output tokens that a token could not afford to make again. In 1,000 rehearsals heavy with absences, used-up tokens fell from 65 to 17, and an independent review found no new double charge in 3,085 paired cases.
  But a client that objects to each retry then costs its gateway 36.9 kB of its share of the ledger, in place of 7.8. By the gate's formula, 116,000 valid tokens would have an honest gateway refused until a key retires, where it takes 550,000.
  A closed record also served all 300 output tokens, which widens [N-check-8](bug-n-check-8-a-closed-token-reopens.md). A gate that refunded a record's shrinking might cure the first; that was not built.

**An independent review** found no way to tell from the ledger whether a client had fetched, unless it retries. A new test shows that for a token that has lost output, too, with some of the ledger's replies lost.
By reading, no pad is used twice, since each attempt has a random nonce and counts its receipts, and an issuer cannot make the signature without its salt. It also found the remainder of three tries.

Seed 6224 of the simulator reported a record that was never closed, and the checker was wrong. The ledger had saved the charge and lost its replies, so the answer was accepted later, and its record closed 120 s after that.
The checker now counts from acceptance, but only if the ledger was failing when it saved the charge, and from at most 10 s after that outage.

**The receipts blunted the linking attacker.** Its control test failed: with a planted leak it linked 13% of askers, where it had linked 33%, since new receipts are written by the clock and hid the debits among them.
A replica can tell the two apart, so the attacker now also follows the debits alone. It links 26% with the leak, and 8% without, as before. On real processes it still sees only all writes together.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
