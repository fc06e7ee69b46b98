# K-23: a known `max_tokens` links some askers, a guessable seed lets a dealer rehearse a prompt, and the agent's memory can be swapped to disk

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** A known `max_tokens` links some askers, a guessable seed lets a dealer rehearse a prompt, and the agent's memory can be swapped to disk.

**Cause.** Each has its own, in SECURITY.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_leaks.py`. It shows the first leak only: one length among eight in a batch.
