# N-credit-4: an answer was moved to slower pairs, and missed its deadline

**Status: fixed.**

**Found by** an independent review of credit, with the simulator.

**Showed.** Seed 92400661 of the simulator has no fault. Its first pair would have finished in about 70 s. The gateway moved the answer twice, to pairs that were slower, and it failed at its deadline with its token still good.

**Cause.** A gateway moves an answer that would take over 60 s. Without enough measurements, it took the other pairs to be as fast as their round trips suggested.

**Fix.** While the usual pace is a guess, only an answer that would otherwise miss its deadline is moved, since it has nothing to lose.

**Test.** `tests/bugs/gateway/test_moved_too_far.py`.

**Cost.** On a quiet day, an answer that will take between 60 s and its deadline stays on its slow pair.
