# The debit is the pay

**Status: overturned.** See [tickets in place of the meter](tickets.md).

**The problem.** [The meter](the-meter.md) paid the newest attempt's committee when its gateway closed the record, some 10 s after the last debit. That one
moment did two jobs, and three faults followed. We wrote each as a test (`tests/gateway/test_left.py`), and ran it on the old code first.

| Fault | Before | After |
|---|---|---|
| A client that has its answer submits another attempt, and the committee that made the answer gets nothing | 4 of 4 | 0 of 6 |
| A client reaches no gateway for 10, 20 or 60 s. Its old gateway closes the record, and the answer cannot be continued | 5 of 6 | 0 of 6 |
| A gateway dies just after an answer. Its committee is paid only when the token key is retired | 1 of 1 | 0 of 1 |

Pay wanted the closing early, and a client that was cut off wanted it late. So closing no longer pays.

**The rule.** The record keeps every counted attempt with what was debited for it, and that number is each member's pay. A gateway can take off only what it
never sent. It keeps an attempt for 30 s beyond the deadline, and closes the record as it forgets it. This is 9c2b1b2, "Pay a committee by its debit, and close a meter
only when its attempt is forgotten". Four kinds of write became two, the balance is no longer stored, and the checker lost its three excuses for an unpaid committee.

## How an old gateway learns that its client has gone

Nothing that it writes may follow its client's polls, so it cannot tell by itself. Only the last option was built.

| Option | Why not |
|---|---|
| Close early, but only if the client has fetched everything | One bit of every record would follow a link: a relay sees who hung up |
| Give back what is unsent at a fixed time | The count would say *when* the client hung up |
| Read each finished attempt's record in every batch | By arithmetic 8,600 more reads a second at the target, three times the writes |
| Put the sealed output in the ledger, for any gateway to serve | 1 MB a second at the target, rewritten at every debit |
| Close early, and let a recall reopen what was unsent | Our first draft. A cut usually loses a reply, so the rest needs the spare tokens too, and "closed" would mean nothing |
| **A retry that the balance does not cover is named in its gateway's batch, which all gateways read** | Chosen. One more read for each batch, whatever the load |

A recall holds half of a token's hash, so it lets no gateway find a record that it was not shown. On a made-up clock the retry is counted two batches later. If the
old gateway is dead, the client is told after 20 s that its token buys no more. The old mark in the record left with every later submit; a recall leaves only when it is needed.

## What it costs

- **The 128 spare output tokens stay open for two minutes, not ten seconds.** They can buy a short second answer. A cheat could always be that quick.
- **A client with an accomplice as host can read from that host,** never fetch, and ask again, up to a token's 8 attempts. The honest members then earn nothing. An independent
  review pointed this out, and it was so before. Paying for what was produced would stop it only at one gateway: at two, it looks just like the honest client of the second fault.
- **A gateway that debits a whole answer unseen and then dies** still takes the answer with it. So do several lost gateways in a row, which is what used up three second tries in
  [an outside check](../runs/checking-the-meter-from-outside.md). A second try now finds the meter open if it comes within 30 s of the deadline.
- Reading a prompt earns nothing, and a dead gateway's last committees keep up to 64 shares that they did not earn.

The toy in `tests/ledger/test_meter.py` checks in every state that no attempt has sent more than its own entry pays for. It catches 13 planted bugs.

## Found on the way

- **An epoch without a committee** refused a newcomer at once, though the registries draw another as soon as volunteers return. A client now idles for up to 25 s, and fetches a small roster every 3 s. That also shortens the wait of
  a client whose epoch gets no more removals. A roster of 1,500 machines or more is still fetched every 15 s.
- **Waiting exposed a slow search.** With too few dealers, a draw tried 32 lots for each of three seats, at every poll, and simulated seed 700341 did not end. No machine is now tried twice in one pass.
  Whether this is what once hung a trial of any lengths we do not know: we did not reproduce that. An overdue trial now says what it awaits.
