# D14: a dealer on the guide's slowest line cannot deal

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e.

**Showed.** At 2 Mbit/s its host B reports it as silent. At 4 Mbit/s it works. Loopback's large packets hide it.

**Cause.** Its first chunk is one message of 789 kB, which takes 3.4 s. A host hangs up after 3 s without a whole message.

**Fix.** At each tick, a host takes any bytes that have come from a dealer for a ping. A dealer gains nothing by trickling them: it could always send pings, and the limit on a late chunk is as it was.

**Test.** `tests/bugs/disputes/test_slow_dealer.py`.

**Cost.** None was seen. Only `tiny` was tried on such a line: a larger model's chunks may take longer than a host waits for one.
