# Admitting once

**The plan** was to decide at the submission, with one deadline, and to delete the bookings. It came from a study in which tokens were free, so that a refused one was worthless. Tokens are still credit.

## The offer stays the decision

A submission carries ticket 0, and whoever holds that can charge it. So a refusal after it is free only if the gateway is honest, and the token could pay for no other question (promises D1 and D56).
[Protocol 6 did decide there,](the-offer-is-the-acceptance.md) and 41 of its 8,375 recorded asks were charged without being accepted.

| Way to be rid of bookings | Why not |
|---|---|
| Decide at the submission, and sign the refusal | A liar refuses and charges. Each refusal also ties a token to its question |
| Submit without the ticket, and send that after the decision | The envelopes need the members' nonces first, so every ask takes a third poll. The waiting attempt is a booking by another name |
| Decide at the ask, and hold no seats | All who ask within one poll see the same free seats |
| Hold seats, and remember no token | A spent token holds them for weeks |

So admission happens once, at the ask, and `bookings.py` stays. The bugs that were blamed on it had other causes.

## One deadline

A try now has 88 s from its first poll, and tells gateways truly what is left. A newcomer that has waited is refused as busy if the rest would not do, and never as too long.
Counted from the call itself, two tests of answers at the margin each lost their last poll. A first poll is due half a period later on average, so the count starts then, and a try ends at 89.5 s.

Restarts that wait for a place now leave by the nearest deadline, in steps of 10 s. A finer order would show a host who had asked first within a batch.
