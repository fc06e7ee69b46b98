# N-clients-8: a new draw can strand a paid second opinion in a small network

**Found by** an independent review of the clients at c716e7fc.

**Showed.** With eight operators, second opinions were accepted, and all volunteers then paused for 90 s. Once every node was serving again, 2 of 17 second tries waited for 90 s and failed. Nothing was charged twice, and no answer was wrong.

**Cause.** Each half must avoid every operator that the other was ever sealed for. Among eight, that binds each to its own four. A new epoch may have no pair of hosts within those four, and then the half has no committee until a luckier draw.

**Open.** No fix was tried. To let the halves share an operator would break the promise that they never do. To start one half afresh would need more output than its credit token may yield. Both change what a second opinion or a token guarantees, and need a review of their own.

**Test.** `tests/bugs/clients/test_stranded_opinion.py` is expected to fail among eight operators, where 28 of 100 draws stranded the question. Among forty, none did.

**Cost.** None, since nothing was changed.
