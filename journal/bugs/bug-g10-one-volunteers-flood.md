# G10: one volunteer could take 1.6 cores of a gateway

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** By the measured cost of small messages, at the rate that a link is allowed. The effect on polls was not measured.

**Cause.** `gateway/server.py` limited bytes, but checked a signature for each message of 110 bytes, even of an unknown attempt.

**Fix.** A link also pays for each message, each token and each signature that has to be checked. An honest bundle has one signature.

**Test.** `tests/bugs/gateway/test_volunteer_cost.py`, with forged messages, ones signed apart, ones signed together, and the longest. Each takes under a fifth of a core.

**Cost.** A volunteer can send one gateway about 2,000 messages a second. A host sends about one for each attempt.

**Limits.** The limit is for each link, so many volunteers together can still ask for more.

**An independent review** read the last fix for a way round it, and for an honest party that it refuses. It found neither.
