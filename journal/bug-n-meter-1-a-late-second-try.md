# N-meter-1: a second try that comes after two minutes can be charged again (open)

**Showed.** A client is cut off for three minutes, while its committee finishes. Its second try is told that the token buys no more. Release 0.2.0 did the same, and its documents said that the balance lapses.

**Cause.** A gateway that forgets an attempt settles it as if all had been sent, and closes the record.

**Why it is open.** To settle at what was really sent would write into the ledger whether the client fetched, so a relay could mark a record by cutting one link. To write every forgotten attempt off would give everyone two answers for a token. Keeping attempts for longer only moves the limit. None was built.

**Test.** `tests/gateway/test_waste.py::test_a_client_that_was_away_for_three_minutes_continues_on_its_token`, an expected failure.
