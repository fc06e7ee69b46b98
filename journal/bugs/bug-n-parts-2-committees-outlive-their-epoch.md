# N-parts-2: committees count for longer than their epoch is kept

**Status: fixed.**

**Found by** the simulator, with seed 910433. An answer in three parts had named all its committees 200 s before its last part, and the gateway had forgotten their epoch. With no fault at all, that part was never accepted.

A machine keeps an epoch until the one after next begins, which is five to ten minutes after a committee was named in it. The simulator's epochs last 15 s, so there it is three minutes. The client draws no other committee for ten.
Second tries of 0.4.0 could meet this too. Parts, and hints of several minutes, make it likelier.

The client could stop counting a committee whose epoch its own roster shows to be forgotten, but a question could then meet six committees in ten minutes. The better cure is to keep every epoch for ten minutes more.
That also lengthens the life of old models and of conflicts, which the rules of exclusion rest on, so it was not tried here.

Seed 910001 of the same run found another fault of parts, which is mended. A second try forgot the length of its parts, and admission took all the 500 tokens that remained with one second to spare, as it does for a retry. A paid question now keeps its length of part.

**Since fixed** by [one for one](../decisions/one-for-one.md). One constant says how long a committee counts and its epoch is honoured. `tests/protocol/test_directory.py` shows it.
