# T-leads-4: moving the folder to another disk forgets a paid answer

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** After Ctrl-C, the folder was moved to another file system. Asking again with the same seed made a second charge.

**Cause.** Such a move deletes the socket, and the agent then ends, whatever it holds. The root is that of N-credit-3.

**Fix.** The next agent finds the credit in [the kernel's keyring](../decisions/a-question-that-outlives-its-agent.md), by a key that moves with the folder.

**Test.** `tests/client/test_killed_agent.py`.
