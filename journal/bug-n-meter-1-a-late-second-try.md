# N-meter-1: a second try that comes after two minutes can be charged again (open)

**Showed.** A client is cut off for three minutes, while its committee finishes. Its second try is told that the token buys no more. Release 0.2.0 did the same, and its documents said that the balance lapses.

**Cause.** A gateway that forgets an attempt settles it as if all had been sent, and closes the record.

**Why it is open.** To settle at what was really sent would write into the ledger whether the client fetched, so a relay could mark a record by cutting one link. To write every forgotten attempt off would give everyone two answers for a token. Keeping attempts for longer only moves the limit.

**Tried by an independent review, and undone.** Each of these passes the test below.

- Keep attempts for ten minutes. The simulator then reports "its record was never closed" from its first seed on, since a finished answer's record is promised to close after 120 s. Five times as many tokens would also buy a second answer whenever a gateway dies (H2).
- Settle at what was sent. `test_the_ledger_ends_the_same_whether_or_not_the_client_fetches` then fails.

No fix can keep all three of these rules: the record does not show whether the client fetched; a finished answer's record closes after 120 s; a closed token yields nothing. By the first two, an absent client's record is closed, and by the third she gets nothing. One of them must be given up first.

That argument does not cover an attempt that *failed* while its client was away, with more than the spare unfetched. It is settled in the same way and is charged again too, though its record stays open. A gateway could keep such attempts for longer, and answer a late recall. That was not built.

**Tests.** `tests/gateway/test_waste.py::test_a_client_that_was_away_for_three_minutes_continues_on_its_token`, an expected failure in both cases.
