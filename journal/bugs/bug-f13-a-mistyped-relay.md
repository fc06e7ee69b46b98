# F13: a mistyped relay ended every registry and mirror

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

**How it showed.** `relays=https://[2001:db8::1:7409` was accepted, and every registry and mirror then exited at each start.

**Cause.** Nobody checked the URL until the page was rendered with it.

**Fix.** A URL is now [a field of its group](bug-c16-a-url-outlived-its-group.md), and must be well formed wherever a `Group` is built or decoded.

**Tests.** `bugs/federation/test_upgrading_guide.py::test_a_mistyped_relay_is_refused_or_harmless`, and `protocol/test_roster.py::test_a_relays_url_is_well_formed`.

**Cost.** None beyond C16's.

**An independent review** found that the page still took malformed URLs ([N-trust-2](bug-n-trust-2-the-page-took-unsound-amendments.md)).
