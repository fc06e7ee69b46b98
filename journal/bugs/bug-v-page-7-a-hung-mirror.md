# V-page-7, S-12: a hung mirror held the launcher up, and an old browser got the wrong advice

**Status: fixed, but for a gap.**

**Found by** an independent test of f22a852b, and S-12 by reading.

**How it showed.** With its first mirror paused, the launcher took 61 s to turn to the next. The bookmark showed only "..." meanwhile. In a browser without `AbortSignal.timeout`, the bookmark said to try a new tab, and the launcher that it was offline.

**Cause.** The page's download had one limit, of 60 s, for a slow phone's sake. And both needed that function before anything had checked for it.

**Fix.** The launcher leaves a mirror that has sent nothing for 10 s. One that keeps sending still has 60 s. The bookmark says "Opening", in both languages, and works without the function. The launcher then names the oldest browsers that will do, as the guide now does.

**The gap.** Saved launchers and printed bookmarks cannot be updated, so those of 0.7.0 behave as before until a group hands out new ones. A browser that is too old to parse the launcher shows its plain text, which asks for an up-to-date one.

**Cost.** A link that stalls for 10 s moves on to the next mirror, which then also sees the address. The bookmark is 28 bytes longer.

**Tests.** `tests/web/test_slow_mirrors.py`. Its old browser is Chromium without that function; no real one was tried. The bugs had no scripts.

`tests/web/test_bookmark_abroad.py` closes a gap in the tests. It opens a bookmark under all of Chromium's rules, through an HTTPS mirror in another network namespace, and gets the reference's answer. With a private address in its place, the mirror gets no call.
