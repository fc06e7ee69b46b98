# G5: one straggler closed a gateway to everyone

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** One slow pair, whose asker had closed the page, had six newcomers in a row refused, over 30 s.

**Cause.** With under ten answers running, the one furthest behind set the concurrency limit, until its deadline.

**Test.** `test_one_answer_that_cannot_finish_closes_the_gateway_to_nobody`, in `tests/bugs/gateway/test_shut_out.py`.

**Fix.** An attempt that takes over twice the usual time for a token has no say in the limit.

**Cost.** None was seen in the rehearsal or the simulator. It was not run on a real network. An attempt that is behind for another reason, or whose pace is not yet measured, still has its say.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
