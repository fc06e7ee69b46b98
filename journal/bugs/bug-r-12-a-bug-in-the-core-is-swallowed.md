# R-12: a bug in the gateway's core was swallowed halfway

**Status: fixed.**

**Found by** an independent reading of f22a852b.

**Cause.** The gateway logs an exception from a poll or a report, and goes on, so that one stranger cannot end everybody's attempts. But that token's attempt, seats and booking stayed half changed. The other reports of the same frame were dropped too.

**Fix.** It now ends all that it has for that token, whose client retries as after any loss. Each report is guarded by itself.

**Cost.** That client may use one more ticket.

**Test.** `tests/gateway/test_own_bugs.py`.
