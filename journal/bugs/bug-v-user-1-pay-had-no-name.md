# V-user-1: a night volunteer's pay had no name

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A volunteer earned 1,200 shares, and its hours ended. Its group's status said "not seen yet", and `office payouts` had it under "(away)".

**Cause.** Only a roster tied a key to its owner, and both took whichever roster they happened to fetch.

**Fix.** The books see every roster. From protocol 9 on they note each machine's operator as they open its payout. The pay sheet carries 6 bytes of a hash of that name, which a group matches with those that it invited.

**Cost.** One more row for each machine. The ledger and its backups now keep who owned it, which the public rosters said at the time. A machine that was last seated before the upgrade stays "(away)".

**Test.** `tests/ledger/test_named_pay.py`.

**The first script** can no longer tell. It waits for `office payouts` to lose the volunteer's name, which is half of the bug, and the name stayed for all its 100 s. So it never reaches the group's status, which only the test shows.
