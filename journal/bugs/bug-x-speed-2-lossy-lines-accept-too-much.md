# X-speed-2: a small network on lossy lines accepts more than it finishes

**Status: open.**

**Found by** an independent test of [the hosts' window](../decisions/a-window-for-all.md).

Four real volunteers, 50 ms apart, were asked for 300 tokens 30 times in 35 s (`blindpair trial --volunteers 4 --round-trip-ms 50 --loss 0.005`). None was refused, and none was answered wrongly.

| Line | Commit | Accepted, and failed |
|---|---|---|
| No loss | 7655fc67 | 0 |
| 0.5% loss | 1eab4d29, before the window | **20** |
| 0.5% loss | 7655fc67 | **14** |
| 0.5% loss, and 20 Mbit/s up | 7655fc67 | **13** |

That is over twice what such homes can carry, so about half should have been refused (D40).

**The likely cause, which is not traced.** Loss holds a dealer's connection to [about 4 Mbit/s](bug-j-41-the-slowest-answers-of-homes.md), whatever its line lends. A host's pace never waits for a dealer, so neither its promise nor its window sees that.
The machine was shared, so the lab's lines may also have been starved.

No fix was tried. No test shows it yet: the made-up clock has no TCP, and a real run takes two minutes and depends on a quiet machine.
