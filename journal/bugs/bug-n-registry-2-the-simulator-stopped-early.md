# N-registry-2: the simulator stopped the nodes before a verdict could arrive

**Status: fixed.**

**Found by** a run of the simulator at 223020d. The record does not say who ran it.

**How it showed.** Seed 93300057, at 223020d, reported that a convicted liar could get work for 93 s. The only registry had been cut off from 20 s to 70 s, and the judges had convicted at 31 s.

**Cause.** The fault was the simulator's. Its checker does not count the time in which no roster can be signed. But the scenario did count it, and paused every node but the gateways as the cut ended, with the judges still reporting.

**Fix.** The scenario waits for a liar's eviction until 31 s after the last such outage. With that change alone, the same seed on the same commit evicts the liar 0.4 s after the cut.

**Test.** `test_the_nodes_run_on_until_a_liars_30_s_of_a_working_roster_are_over`, in `lab/test_simulation.py`.

**Cost.** Such schedules run up to 31 simulated seconds longer. The checker and its limit are unchanged.
