# J-48: a question is refused while another gateway has room

**Status: partly fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** At [the peak](../runs/where-the-time-goes.md#what-stands-in-the-way-now), 3.4% of asks were refused, nearly all in bursts, beside five idle standbys.

**Causes.** One "busy" ended a question that had 25 s to spare. A new session settled on its gateway's first reply, even an empty one. And a gateway said that it was full only once it refused, by when it had taken sessions that were yet to ask.

**Fix.** A free question waits out a burst. A session that began with its question looks on until that has an offer. A gateway sends new sessions away from 70% of its main process's time, or 90% of a worker's. [The decision](../decisions/a-burst-at-the-gateways.md) has the figures.

**Cost.** A question that is refused in the end may have waited for up to 25 s.

**What remains.** A session that was placed earlier still does not move. If its gateway stays full, its question is refused. If only those moved that have no answer under way, a relay would see which have one. If a random share of all did, their answers would be adopted in small crowds. A session could instead poll both gateways for one deadline, by chance alone, and ask at the new one. That is not built.

**Tests.** `tests/client/test_full_gateways.py`, of which the last is expected to fail, and `tests/gateway/test_intake.py`. The page replays three such scenes of `tests/web/scenes.py`.
