# K-1: under a model of over 4 MiB, a forged answer was shown as good

**Status: fixed.**

**Found by** an independent reading of b2b8c582.

**How it showed.** Two committees that forged the same token were believed by default, in both clients. With `--no-second-opinion`, one was enough.

**Cause.** Any two members can forge past the MACs. Devices did not replay such a model, and took a second opinion in place of that.

**Fix.** A request cannot be made without a replay. [Devices cannot run a larger model](../decisions/what-devices-can-replay.md), so founding, `up`, a proposal and each group's review refuse one. Both clients refuse to ask under one, before anything is spent.
A stored configuration with such a model still opens, and can be amended. The page's second opinion had no other use, and is deleted. Python's still works when it is asked for.

**Tests.** `tests/client/test_every_token_is_checked.py`, and two in `tests/web/test_replay.py`. Without the fix the client gave a forged token, and the page said that it had finished. They use scripted committees.

**Cost.** A federation on such a model answers this release's clients only once it has amended to a smaller one.
