# C16, the clients' half: a relay that was removed went on seeing addresses

**How it showed.** A relay that an amendment had removed still got 21 of a client's 40 refreshes.

**Cause.** Clients kept the card's URLs for ever, beside the configuration's. A session also kept its relay, for up to an hour, whatever the roster said.

**Fix.** Clients know only the relays of their latest configuration, and a session leaves a relay that the roster no longer lists.
A client must still call the relays that it knows until it hears of the amendment, and a saved launcher calls the mirrors that it was made with.

**Tests.** `bugs/clients/test_one_relay.py::test_a_relay_that_was_amended_away...`, and `test_a_session_leaves_a_relay...` in both clients.

**Cost.** A relay that moves is asked for no roster until an amendment names its new URL. `client.toml` has lost `mirrors`.

**An independent review** found that a saved launcher still calls a former mirror ([N-clients-1](bug-n-clients-1-a-launcher-and-a-former-mirror.md)).
