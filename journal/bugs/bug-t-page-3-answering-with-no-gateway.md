# T-page-3: with every gateway gone, the page said "Answering…" for 83 s

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**Cause.** Any server's reply counted as a connection, and relays went on serving the roster.

**Fix.** The silence of polls is timed by itself. After 6 s the page says that the network is not answering, and that it is trying another way.

**Test.** `test_lost_gateways_are_said_though_the_relay_still_answers`, in `tests/web/test_true_words.py`. The fix costs nothing.
