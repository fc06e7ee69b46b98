# K-22: in the page, a poll came late as its question set off

**Status: fixed, but for a gap.**

**Found by** an independent reading of b2b8c582.

**How it showed.** On crowded cores [one poll was 253 ms late](../decisions/the-page-replays.md), just as its question was sealed. A relay alone can see that.

**Cause.** Polls left from a worker, but each was made on the page's own thread, 0.3 s ahead. If that took longer, the poll waited.

**Fix.** The worker holds an idle poll for each time, a period and more ahead. A request's poll takes its place only if it is ready, and otherwise takes the next. To drop a late poll was simpler, but a slow device might then never ask. A longer lead would have slowed every answer.

**Tests.** `tests/web/test_busy_thread.py` stops the page's thread as it makes the question's first poll, until the relay has had one. Our first draft let a gateway with an unusable key end all polls, so that has a test there too.

**Cost.** Two sealings for each poll, asking or not. A poll that is ready late waits for a whole period.

**What remains.** A thread that stalls for over 1.3 s misses a poll. Closing the page still shows the relay when, which no page can prevent. The Python client's 6 ms on one core are unchanged.

**Its expected failure** is in `tests/bugs/test_open_page.py`. It stalls for 2 s. One run of it showed that 1 s is enough, and not 1.3 s: the session skips a poll once it is half a period late, though that one could still be booked. By arithmetic the limit is 0.8 s.
