# U-clients-1: in a background tab the page polls once a minute, and its question is not answered

**Status: fixed.**

**Found by** an independent test of b5b473f8.

**Breaks** D22 (one poll a second), and the guide, by which switching away only blanks the screen. It warns of phones alone.

**Steps.** In Chromium 156 with its usual settings, ask with the usual options, and open another tab. The script is `finds/clients/u-clients-1_a_background_tab_stops_polling.py`.
A minute later the polls fall to one a minute. The wait before a question is up to two minutes, so many questions have not left by then. Such a one was still unsent after 270 s, and the page said "The network is busy" of an idle network.
It left 10 s after she came back to the tab, where the relay also sees the polls speed up.

**Repeats.** See [the table](../runs/finds-clients.md). The control stays on the page.

**Cause.** `web/src/client/poller.ts` and `web/src/page/visit.ts` wait by `sleep` of `web/src/client/clock.ts`, a chain of timers on the page's own thread. Chromium wakes those once a minute in a hidden tab. Playwright turns that off, so no test sees it.

**Fix.** A worker keeps the timers of the polls, the roster and every wait, since browsers do not slow a worker's. It costs one more thread. A phone that freezes the whole tab still stops it.

**Test.** `test_it_needs_none_of_the_timers_that_browsers_slow`, in `tests/web/test_out_of_view.py`.
