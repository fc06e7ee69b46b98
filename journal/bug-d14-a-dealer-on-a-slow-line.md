# D14: a dealer on the guide's slowest line cannot deal

**Showed.** At 2 Mbit/s its host B reports it as silent. At 4 Mbit/s it works. Loopback's large packets hide it.

**Cause.** Its first chunk is one message of 789 kB, which takes 3.4 s. A host hangs up after 3 s without a whole message.

**Test.** `tests/bugs/disputes/test_slow_dealer.py`.

**Open.** Not reached. Suggested: count arriving bytes as a sign of life.
