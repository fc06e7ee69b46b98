# N-disputes-8: a lying dealer gets work until its verdict comes

**Status: fixed.**

**Found by** an independent review of the trials at 429d42f, with the simulator.

**Showed.** A dealer signed a false chunk, and each judge was made to take 60 s over its replay. The dealer was given work 45 s after its lie, where 30 are promised. With judges that took 5 s, it was out in time. No answer was wrong.

**Cause.** A conflict between hosts goes to the registries, which [suspend the committee](../../docs/protocol/disputes.md#without-proof) after 20 s without a verdict. Dealers' digests that differ go only to the judges, so nothing else puts the liar out.

**Test.** `bugs/disputes/test_slow_dealer_verdict.py`, whose case with slow judges is expected to fail.

**Open.** No fix has been tried. The registries could hold both dealers out as they do the hosts. That takes a new kind of quarrel, and would suspend the honest dealer too, as in [D8](bug-d8-lies-that-went-free.md).

**Since fixed** by [one for one](../decisions/one-for-one.md). Two dealers that contradict each other rest at once. `tests/judge/test_slow_dealer_verdict.py` shows it.
