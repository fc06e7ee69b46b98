# N-model-2: after a change of model, the finished half of a second opinion pays again

**Status: fixed.**

**Found by** an independent review of the servers under faults at c716e7f.

**Showed.** On real processes, one half of a second opinion finished and the other ran out of time. The model was changed. A second try, 125 s after the first began, was told that its token bought no more. The third was answered, on three tokens in all. Without the change it took two.

**Cause.** Under another model both halves must start afresh ([O2](bug-o2-a-second-try-under-another-model.md)). But the finished half's record closes 120 s after its start, and a closed record pays for nothing.

**Tried, and undone.** We let a debit under another model reopen a closed record. With real gateways, the second try was then free. But the ledger cannot tell that half's token from any other whose answer was whole. In the same rehearsal an ordinary used token bought a second answer.
So each change of model would give back every token that was used under a key that is still good, for up to 60 days. [H2](bug-h2-one-token-bought-eight-answers.md) gives that only to a cheat who left its record open beforehand. It would also change what the replicas' gates accept.

**Not built.** The client could keep the record open while its other half is unfinished, as an objection does. That needs a new kind of poll, which tells the gateway how the other half fares, and any client could send it.

**Tests.** `tests/bugs/gateway/test_finished_half.py` has the bug as an expected failure, and the case that the attempt broke.

**Cost.** None, since nothing was changed. The bug costs one token and one try, and the answer is right. If the change is undone before a new token is taken, the finished half counts again ([N-model-1](bug-n-model-1-a-change-that-was-undone.md)).

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
