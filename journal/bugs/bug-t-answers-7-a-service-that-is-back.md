# T-answers-7: a gateway or relay that has come back is no spare for up to five minutes, so servicing two in turn stops everyone

**Status: fixed, but for a gap.**

**Found by** an independent test of b2b8c582.

**How it showed.** A gateway or relay that has come back is no spare for up to five minutes, so servicing two in turn stops everyone.

**Cause.** The roster is renewed for a service only if its role has none serving.

**Fix.** Any gateway, relay, issuer or judge that is heard and is not in service brings a renewal, which keeps the pairs.
That alone would not do: a draw had two prompt renewals for all causes together, so the third server in turn would wait up to 90 s, and one group could use up both. Each role of each group now has its own two, and the volunteers keep theirs.
A registry counts the times that it wished for one, and not the listings that took the service in. Otherwise a service that hid from each vote would end epochs without limit.

**Tests.** `registry/test_returning_services.py`; all six cases fail without the fix. The original script exits 0 for gateways and for relays. With relays, a new question was answered 13 s after the kill, on an overloaded machine, where it took 83 and 103 s. The answer under way finished.

**Cost.** Every machine and client downloads one more listing when a service returns. A group can end two epochs of each draw for each of its roles. A role's third return in one draw still waits until the listing is 90 s old.
That is the expected failure among those tests.
