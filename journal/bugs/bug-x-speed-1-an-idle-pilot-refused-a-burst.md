# X-speed-1: an idle pilot refused a burst that it could serve

**Status: fixed.**

**Found by** an independent test of [the hosts' window](../decisions/a-window-for-all.md), which had caused it.

**How it showed.** Four real volunteers were asked for 300 tokens 50 times in a second. 24 were refused, where the code before the window finished all within 28 s.

**The cause.** An idle host's window is ten answers, and grows only once it has timed some. A full window was refused with a hint, so a client tried its three committees in three polls and gave up.

**The fix.** For its first ten batches in a row, a full window is refused with no hint. Both clients then go round their committees until their time is up, as they do for a member that is away. The refusal still does not depend on the committee.

**The first script** now refuses none of the 50, beside a run of the whole suite.

**The cost.** The last of them got its first token after 13 s, and finished after 36 s. In the first 15 s of a real overload, an asker waits longer to be refused. The runs under overload were made before this change.

**The tests** are the last two of `tests/gateway/test_congestion.py`.
