# N-tickets-2: a relay could mark a token by having its ticket signed twice

**Status: fixed.**

**Found by** an independent test of 0.6.0 before its release, as a lead.

**How it showed.** With the relays paused for 14 s, two charges had a `turn` of 1, where all others have 0. A relay that lets one address's offers lapse so many times writes that count into the ledger, for a replica to read beside the committee.

**Cause.** `turn` counted every ticket that the holder had signed. [The pay](../decisions/receipts-in-tickets.md) needs only the order of tickets with different numbers.

**Fix.** In both clients it rises only when the number changes. It then equals the number, unless a gateway has lied, and a gateway knows the token anyway. No message, record or rule of pay changed.

**Test.** `test_a_ticket_does_not_show_how_often_it_was_signed`, in `tests/protocol/test_receipts.py`, fails without it. The next there shows that an early ticket still takes no pay away.

**Cost.** None.
