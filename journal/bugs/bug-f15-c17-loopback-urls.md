# F15, C17: a gateway could make relays call their own loopback

**Status: fixed.**

**Found by** independent reviews of the federation and of the clients at 58be72e.

**How it showed.** In a real federation, a gateway enrolled `http://127.0.0.1:9090/-/quit?`. A relay would post the gateway's bytes there, and return the reply.

**Cause.** Plain HTTP on loopback was allowed for rehearsals, and nothing told a rehearsal from a real federation.

**Fix.** A URL must be well formed, with no query, and may be on loopback, in any spelling, only if all the registries are. Every enrolment is checked so, and every relay's and mirror's URL that a group signs for.

A DNS name can still point at a relay's own network. With TLS the call then fails on the certificate. Under the rule `plain_http` nothing stopped that, nor a private address.
So a URL without TLS must now name an IP address. That may be private only if all the registries' are, and never link-local.

**Tests.** In `registry/test_one_group.py`, the two tests that a service cannot point others elsewhere, and `registry/test_caps.py::test_no_spelling_of_loopback...`.

**Cost.** Under `plain_http`, a group without TLS can no longer go by a DNS name.

**An independent review** read the parsing of URLs and addresses, and found none that passes as not loopback or that ends its reader.
