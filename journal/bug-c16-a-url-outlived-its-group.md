# C16, F13: a relay's URL outlived its group, and a mistyped one ended every registry

**How it showed.** After `leave=`, or a change of roles, the group's URL stayed in `config.relays`, and every client went on calling it. `relays=https://[2001:db8::1:7409` was accepted, and every registry and mirror then exited at each start. The clients' half of C16 has its own entry.

**Cause.** The URLs were a bare list of strings, tied to no group and checked by nobody.

**Fix.** Each is a field of its `Group`. It can be set only with that role, and only if it is well formed, wherever a `Group` is built or decoded. So it goes when the group or the role does.

**Tests.** In `bugs/federation/test_upgrading_guide.py`: `test_a_group_that_leaves...`, `test_a_group_that_gives_up...` and `test_a_mistyped_relay...`. `protocol/test_roster.py::test_a_relays_url_is_well_formed`.

**Cost.** The configuration's format changed, and `relays=` now takes `GROUP=URL`.

**An independent review** found no URL that outlives its role. The page took malformed ones ([N-trust-2](bug-n-trust-2-the-page-took-unsound-amendments.md)).
