# U-turns-1: a thread's second question left with no pause

**Status: fixed.**

**Found by** an independent test of 31661d6e.

**How it showed.** Of two streams that one thread had opened, the second left in the poll after the first had ended, which ties them for their gateway.

**Cause.** It waited in the agent, and then found the queue empty.

**Fix.** The pause belongs to the client's sessions, and whoever has waited for the last question sits it out.

**Test.** The first in `tests/client/test_turns.py`.
