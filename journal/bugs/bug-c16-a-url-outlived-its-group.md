# C16: a relay that was removed went on seeing addresses

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**How it showed.** A relay that an amendment had removed still got 21 of a client's 40 refreshes. After `leave=`, or a change of roles, the group's URL even stayed in `config.relays`.

**Cause.** The URLs were a bare list of strings, tied to no group. Clients kept the card's for ever, beside the configuration's. A session also kept its relay, for up to an hour, whatever the roster said.

**Fix.** Each URL is a field of its `Group`, and can be set only with that role, wherever a `Group` is built or decoded. So it goes when the group or the role does.
Clients know only the relays of their latest configuration, and a session leaves a relay that the roster no longer lists. A client must still call the relays that it knows until it hears of the amendment.

**Tests.** In `bugs/federation/test_upgrading_guide.py`: `test_a_group_that_leaves...` and `test_a_group_that_gives_up...`. `bugs/clients/test_one_relay.py::test_a_relay_that_was_amended_away...`, and `test_a_session_leaves_a_relay...` in both clients.

**Cost.** The configuration's format changed, `relays=` now takes `GROUP=URL`, and `client.toml` has lost `mirrors`. A relay that moves is asked for no roster until an amendment names its new URL.

**An independent review** found no URL that outlives its role. But a saved launcher still calls a former mirror ([N-clients-1](bug-n-clients-1-a-launcher-and-a-former-mirror.md)).
