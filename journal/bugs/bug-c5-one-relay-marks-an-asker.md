# C5: one relay marked an asker with an old epoch

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**How it showed.** One relay held 57 of 200 new clients in the previous epoch, although an honest relay answered. A question names its epoch, so its committee could tell it from the rest.
With 500 dead entries, one group kept clients from the honest relay, and from the honest issuer. That is the clients' half of [F7](bug-f7-caps-on-a-group.md), and has the same fix.

**Cause.** "Two relays" were two URLs, of which a group could have any number. Later refreshes asked only one. Sessions and wallets picked among machines.

**Fix,** in both clients.

- Rosters come only from the configuration's relays, one for each group. Every refresh asks two at once, and a relay that hangs delays neither the other nor the next refresh.
- A question waits until a second party confirms the client's epoch. That is a second relay or, failing that, the gateway, whose sealed status now holds its newest epoch. A relay that withholds a roster gets the question refused, and marks nothing.
- For a relay or an issuer, clients pick a group and then a machine.

We rejected a rule by the clock, which would not ask in an overdue epoch on one relay's word. It misses epochs that end early, and stops all questions while a relay and the registries are down together.
If only one relay answers, it and a lying gateway can still mark a question. Those two can link it to the address anyway.

**Tests.** In `bugs/clients/`: `test_one_relay.py`, and `test_page.py::test_the_only_relay_cannot...` in Chromium. `client/test_client.py::test_the_only_relay_that_answers...`, `client/test_session.py`, `web/test/session.test.ts`, and two of `registry/test_one_group.py`.

**Cost.** Clients fetch certificates and rosters twice as often. While only one relay answers, a question that starts a session leaves one poll later, and one asked just after an epoch has begun waits for the next refresh, which is at most 15 s away.

**An independent review** read both clients for a relay that hangs, replays or withholds removals. It found no mark without a second party, and no poll that the wait for confirmation changes.
