# G9: batching could pass 2 s, and its gauge could not show it (partly fixed)

**Status: partly fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** With writes of 0.75 s and 1.75 s, committees started after 2.25 s and 4.75 s. The gauge said 1.5 s.

**Cause.** `gateway/batch.py` stopped measuring at the first boundary. The attempt then waited for its debit, and for another boundary if a write was still under way.

**Fix.** The gauge runs until the committee starts. It leaves out only a wait that met the gateway's own freeze or a ledger without a majority, and a retry that was held back for a place or for its balance.
Once a write has outlasted a boundary, a batch leaves though the one before is unanswered, in a queue of its own. So from then until the ledger counts as lost, a start waits for one boundary and its own debit: 3.25 s in place of 4.75 s.
An attempt would wait for that debit without any batching, so what batching adds is at most `batch_s`.

**Test.** `test_the_reported_wait_for_a_batch_is_the_wait_until_the_committee_starts`, in `tests/bugs/gateway/test_request.py`, and the last three in `tests/gateway/test_batching.py`.

**A hole in the fix.** At first a second batch always left. So whoever asked just after the ledger had lost its majority was no longer refused, but waited with a debit in doubt. The trial `test_without_a_majority_newcomers_are_refused_and_answers_finish` failed by it.
Now only a ledger that has proved slow gets a second batch.

An independent review ran 200 seeds in which each call to the ledger took up to 2.6 s, so that batches overlapped and were answered out of order. No charge, debit or payout was wrong. Asks failed only where every call took over its timeout of 1 s, which is an outage.

**Cost.** When a slow ledger fails, the newcomers of two batches wait for it with their debits in doubt, where those of one did. The first slow write still costs a second boundary.

**Open.** The whole wait passes 2 s if a write takes longer than 2 s less `batch_s`. One of those tests shows that, as an expected failure.
No work may start before its debit is saved, and whoever reads the ledger sees which debits left together. So the first arrival of a batch must wait for the batch and the write, and only a shorter batch could make up for a slower write. None can for a write of 2 s.

| Considered | Why not |
|---|---|
| Shorten the batch as the ledger slows | The ledger's leader could then shrink everyone's anonymity set, to a sixth with writes of 1.75 s |
| Take a question only late in a batch | Its client would wait instead, and only the gauge would gain |
| Refuse newcomers while writes take over 0.5 s | Nobody would be answered sooner |

**In 0.5.0,** the two waits are reported apart. Their sum can still pass 2 s, and its test is still expected to fail.

**In 0.7.0,** a committee [starts after the ledger is read](../decisions/working-on-trust.md), so no write holds it up. The expected failure is now that of a reading of 0.75 s.
That reading now [waits for no vote](../decisions/the-ledger-under-load.md#what-may-hold-a-start-up-g9), so no two seats can delay it.

## A start no longer waits for a slow reading

A batch now [starts 0.25 s after its boundary, read or not](../decisions/starting-unread.md), if the batch before was read. So readings of up to 1.75 s hold no start past 1.75 s.

**Tests.** `test_a_committee_starts_within_2_s_though_a_reading_takes_longer_than_half_a_second` was expected to fail, and passes. The last two in `tests/gateway/test_starting_early.py` hold what a spent token and an outage can waste.

**Still open.**

- Two batches in a row that go unread for 1.75 s cannot be told from an outage, so the second waits. `test_a_committee_starts_within_2_s_though_each_reading_outlasts_a_batch` is expected to fail.
- An attempt whose member is resting at its boundary starts only with the verdict that frees it.
- A gateway whose own process is over 0.25 s late for a timer.
- B-3, a wait of 10 s in a trial on crowded cores, would now be a wait for the receipt. With six busy loops on each core, [cheaper blocks](../decisions/the-seats-under-overload.md) took a write from 0.46 s to 0.24 s, and the slowest 1% from 0.79 s to 0.33 s. No wait of 10 s was brought about that way, so its cause is not shown.
