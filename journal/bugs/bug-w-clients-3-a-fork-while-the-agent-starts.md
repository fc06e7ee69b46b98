# W-clients-3: a fork while the agent started had a question blame a healthy agent

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** Two threads connected while no agent ran, and the program forked. One waited 60 s, and was told to stop the agent.

**Cause.** The child kept the agent's end of the first line. So the caller never saw the agent that lost the race leave.

**Fix.** An agent shuts that line down as it leaves, which ends every copy.

**Test.** `test_an_agent_that_loses_the_race_hangs_up_though_a_fork_holds_its_line`, in `tests/client/test_true_causes.py`.

**The first script** passes, and so does its control.
