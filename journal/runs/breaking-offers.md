# Breaking the life of a request in protocol 7

**Status: superseded.** It is of code from before 0.7.0.

An independent test of da7b20e5, a4e1ecfa and 13d86601, on real processes: two gateways, five replicas and ten volunteers. The scripts and the leads are in `finds/offers/`.

## What broke

- [U-offers-1](../bugs/bug-u-offers-1-newcomers-take-a-retrys-memory.md): newcomers take the memory that a paid retry needs.
- [U-offers-2](../bugs/bug-u-offers-2-accepted-and-then-refused.md): an ask on a spent token is accepted, and then refused.
- By reading, the page ignored a refusal's `part`, which the Python client heeds. a4e1ecfa changed that.

## What held

| Trial | Asks | Result |
|---|---|---|
| Within seconds of the offer: relays, gateway or ledger paused for 14 s, or the gateway killed or stopped. Also clocks a minute wrong, and no fault | 27, of which 9 had a second opinion | All answered, on 36 charges. Each record paid for exactly the answer's length. Nine were compared with the reference, and equal |
| A gateway a minute slower than every replica | 8 | All moved and were answered within 14 s, on 8 charges |
| Prompts of about 6,000 bytes on 300 MB, in parts or with the gateway killed | 9 | 4 answered, 5 refused, 4 charges |
| Lines of 2 Mbit/s, prompts of 600 to 6,144 bytes; a crowd, or the gateway killed halfway | 13 | 8 answered within 78 s, 5 refused, 8 charges, and exact pay |

## The tests that changed

- **O7's replacement is as strict.** The old test required a client to tell two cases apart in which it sees the same. The new one requires that a refused ask has signed nothing, and that only an accepted one is charged. Beside it, another requires that a full gateway answer such an ask.
- **Weaker, and a cost of the rule.** In `tests/gateway/test_served.py` an answer of 50 s had to outlast an outage of 41 s. It may now be paused. The outside check allows an acceptance in an outage's first 3 s, and one that is never charged.
- **Stricter.** The simulator no longer excuses an undecided ask, or a liar's charged refusal.
- **By chance.** Those 3 s have no slack: a gateway can take all of them to miss the ledger, and more if it is late or has restarted. This was not seen.

The changed tests were read, and not run. Those of the page, the issuer and upgrades were not read.
