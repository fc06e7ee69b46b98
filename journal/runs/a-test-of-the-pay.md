# A test of the pay by final counts

**Status: holds** for the commits of 0.7.0 that it names.

An independent test of [that design](../decisions/pay-by-the-hosts-counts.md), at 01db67f1. It asked whether a client, a gateway, a host or a dealer can take an honest committee's pay, be paid for nothing, or learn something.

## What it found

| Fault | Cure |
|---|---|
| **Two gateways, which one group can run, got a whole answer and paid nobody.** Each wrote a ticket for one manifest. Each had two members run it, and sent the other two `Forgone`. So each entry got two honest counts of 0 | A member's nonce differs by gateway, and it keeps a tab only for the gateway whose nonce the manifest has |
| A client alone could have a ticket paid in full for no work. It raced one ticket at two gateways, and sent the loser's envelopes again on the next ticket. The members refused them, and their tabs were for the first entry | A gateway refuses a manifest that its members have heard of |
| So could envelopes whose nonces died between the gateway's check and their arrival, since no tab was opened | A member knows a nonce for a minute longer than it honours it |
| Members learnt the number of the token's key. Soon after a change of keys, an issuer knows the few who hold the new one's tokens. Only gateways and seats had known that number | They get only the token's id, and the gateway tries each key |
| A late salvage was refused if a count had lowered the pay of a machine that then earned no more | Only draws and charges must have risen since the start |

The tests are in `tests/volunteer/test_tabs.py`, `tests/gateway/test_pay.py` and `tests/ledger/test_returns.py`.

## Other cures for the two gateways

| Option | Why not |
|---|---|
| Count all the work on a manifest, under whichever entry | A client could send one set of envelopes to every honest gateway, and each entry would pay |
| Only hosts count 0 for another gateway's entry | The gateways split the hosts, and one lying dealer adds the second 0 to each |
| Pay the lowest nonce among the entries with receipts | It is sound, but needs an order, and a receipt with `Forgone` |
| Have the members compare their gateways | It changes the engine's messages |

With a nonce for each gateway, the two can still share a committee. But then no member signs for the other's entry, and both pay in full. Gateways could overpay already.

## What held

All of this was read, beside its tests. An honest count is never below what was given: a host's is taken after its last flush, and a dealer's covers all that it has dealt. A second salt gets no count of its own. A restart forgets tabs and nonces together. A count names nothing that the books would refuse with a whole batch. A restore joins the counts, a fold pays by them, and stored entries keep their pay beside new ones.

## An independent check of the changed tests

| Change | Verdict |
|---|---|
| The lab's checker and the outside check | Stricter on pay that is too low, since thieves' reading counts too. **Neither finds pay that is too high** because no count came. That is by design where a gateway or members have died, and elsewhere only the simulator's check of unfiled counts and the tests below hold it |
| `gateway/test_left.py` | As strict: each committee has exactly what its hosts signed. Its last test no longer looks at the pay of a ticket that started nothing. That rehearsal skips the reading, after which a real gateway would send `Forgone`, and `test_pay.py` has that case |
| `gateway/test_killed_gateways.py` | It bounds each attempt's pay from below, and five of them from above. One sum can no longer be asked |
| `bugs/test_found_in_record.py` | The old case is unchanged and passes. The new one keeps the bug open |
| The planted bug | It breaks the same promise by the new mechanism |

**Tests that this check changed itself.** `test_tabs.py` required that envelopes which were repeated at a second gateway earn 0 there. That was the fault, so it now requires that the second gateway has other nonces. Its test of repeats waits one more nonce's life. The rig seals for one named gateway, so the test of repeated envelopes now tries both.
