# H6: a step of the wall clock failed any trial

**Status: fixed.**

**Found by** an independent review of the project's record and tests at 58be72e.

**How it showed.** A test machine's wall clock stepped by 15 s, and a trial reported "lost charge: ask 0 got output that was not debited". Nothing was lost.

**Cause.** The askers dated output by the steady clock. The witness dated its readings of the ledger by the wall clock, and so did the nodes' logs, the cheaters' notes and the taps. The checker compared them all.

**Fix.** `blindpair_lab/clock.py` is the lab's one clock. The first process sets it by the wall clock, and its children inherit the setting, so it never steps. Trials, the fleet, the audit and the logs of the lab's nodes use it.
The nodes still decide by the wall clock, so a step tests them as it should.

**Test.** `tests/bugs/history/test_trial_clock.py` steps every process of a trial by 15 s and by 140 s. Its first form stepped only the witness, which no longer reads the wall clock at all.

**Cost.** None in the system. A fleet's machines must agree on the time as their players start, and no longer follow corrections after that.

`tests/lab/test_fleet.py` had another chance failure, about once in 1,000 runs: if all six asks drew one pair, the attacker's rate and a guess's were both 1, and the test wanted the first to be greater. It now allows that one case.

**An independent review** read the fix, and found no hole. A second one put the wall clock back into `clock.py`, and the new test then failed with the first message.
