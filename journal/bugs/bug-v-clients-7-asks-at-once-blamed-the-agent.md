# V-clients-7: asks that started together blamed the agent for an outage

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** With the relays paused and no agent, five of eight `ask`s exited with 1: "the client's agent does not start".

**Cause.** An agent that could not get a roster told only its first caller. Each of the others started another, for five rounds.

**Fix.** It tells all who wait at its socket.

**Test.** `test_an_agent_that_cannot_get_online_tells_all_who_wait_for_it`, in `tests/client/test_true_causes.py`.

**The first script** passes, and so does its control. The asks exit with 75 within 12 s.
