# V-record-1: an imported model's pay was halved

**Status: fixed.**

**Found by** an independent test of f22a852b.

Three whole answers of 16 tokens paid each member 96 shares, and two minutes later 48. Each answer cost the ledger a second write.

**Cause.** Such a model's token travels as two bytes. Tickets and hosts counted bytes, and dealers tokens, so both dealers signed that every answer was cut short.

**Fix.** Whatever concerns pay counts the model's own tokens: tickets, receipts, final counts and `earned`. Jobs and polls still count bytes. A gateway and each member convert, by the rules of the attempt's model, when they check that a ticket pays for a job.

**Cost.** It is part of protocol 9. The books' rules are unchanged, so stored entries keep their pay.

**Tests.** `tests/volunteer/test_imported_pay.py`, and the tickets' lengths in `tests/client/test_wide_tokens.py` and `tests/lab/test_imported.py`.

The first script, and its control, now pass.
