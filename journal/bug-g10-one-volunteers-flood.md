# G10: one volunteer can take 1.6 cores of a gateway

**Showed.** By the measured cost of small messages, at the rate that a link is allowed. The effect on polls was not measured.

**Cause.** `gateway/server.py` limits bytes, but checks a signature for each message of 110 bytes, even of an unknown attempt.

**Test.** `tests/bugs/gateway/test_volunteer_cost.py`.

**Open.** Not reached. Suggested: charge a link's limit for each signature, or drop the link at the first bad one and allow one for each bundle.
