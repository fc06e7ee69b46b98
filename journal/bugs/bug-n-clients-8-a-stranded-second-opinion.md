# N-clients-8: a new draw can strand a paid second opinion in a small network

**Status: fixed.**

**Found by** an independent review of the clients at c716e7fc.

**Showed.** With eight operators, second opinions were accepted, and all volunteers then paused for 90 s. Once every node was serving again, 2 of 17 second tries waited for 90 s and failed. Nothing was charged twice, and no answer was wrong.

**Cause.** Each half must avoid every operator that the other was ever sealed for. Among eight, that binds each to its own four. A new epoch may have no pair of hosts within those four, and then the half has no committee until a luckier draw.

**Open. No client can end it and keep D7.** Each half's four operators have been sealed the question, and D7 bars them from the other half. If an epoch has no pair of hosts within one four, every committee of that epoch breaks D7 for that half. The committee of the earlier epoch would, by reading, be no way out in the case that was found, since such a pause removes its members from that roster. It would take registries that keep a small network's pairs from one draw to the next. The question keeps its credits meanwhile.

**What failed.** In 7d611b12 a stranded question kept the output that both halves gave, and forgot who had served them. One operator was then in both tokens' records, which breaks D7.

**Test.** `tests/client/test_stranded_opinion.py` is expected to fail among eight operators.

**Ended in 0.7.0,** which has [no second opinions](../decisions/no-second-opinions.md).
