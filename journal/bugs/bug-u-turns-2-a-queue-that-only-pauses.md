# U-turns-2: callers with short timeouts could pause for ever

**Status: fixed.**

**Found by** an independent test of 31661d6e.

**How it showed.** Three workers gave up after 30 s, and asked again. After the first, no question left.

**Cause.** Each new head of the queue drew a new pause, though the one before had never left.

**Fix.** One pause is drawn, when a question that has had its turn ends.

**Test.** The second in `tests/client/test_turns.py`.
