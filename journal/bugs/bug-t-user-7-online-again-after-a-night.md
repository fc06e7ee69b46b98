# T-user-7: a laptop that woke the next day called the relays again

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** After 14 hours' sleep it polled every second, for all of the minute that was watched.

**Cause.** The agent looked at its hour only every 15 minutes, by a timer that stands still in a sleep.

**Fix.** Its hours and quarters go by `clock.now_s`, which counts a sleep. It looks every second, and forgets old questions then too. A poll may be due sooner, and one is enough to show a relay the new address. So every call first asks whether the hour is over.

**Test.** `test_an_agent_leaves_and_forgets_as_soon_as_its_device_wakes` and `test_a_call_that_was_due_first_is_not_made`, in `tests/client/test_going_offline.py`. No real machine was suspended.

**Cost.** None. A running `serve`, or an open connection, still keeps the agent online. The kernel still closes the connections that were open before the sleep.
