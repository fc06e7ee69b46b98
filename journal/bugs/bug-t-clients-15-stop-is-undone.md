# T-clients-15: an `ask` that was starting went online again after `stop`

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** `stop` said "Stopped." The `ask` then started another agent, and sent its question.

**Cause.** A caller took a stopped agent for one that had lost the race to start. An agent that had no socket yet could not be stopped at all.

**Fix.** `stop` first changes a mark, which is the date of `agent.lock`, and then dials. An agent listens, and then compares the mark with the one that its caller began with. So one of them always sees the other. The caller compares it after each greeting.

**Test.** `test_a_stop_while_the_agent_fetches_its_roster_is_not_undone` and `test_nor_is_one_that_comes_before_the_agent_has_a_socket`, in `tests/client/test_going_offline.py`.

**Cost.** None. An `ask` that has yet to open the folder counts as later than the `stop`.

**Not taken.** A stopped agent could say so to its callers, but not to those in its backlog, and not if it has to be killed.
