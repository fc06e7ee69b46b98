# T-answers-6: a gateway that is cut from the dealers, or from half of the pairs, keeps its clients and fails them

**Status: partly fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A gateway that is cut from the dealers, or from half of the pairs, keeps its clients and fails them.

**Cause.** It counts only hosts, and calls half of the pairs enough.

**Fix.** It reckons the share of committees whose four members it has heard in 6 s. Under 60%, with at least two machines unheard, it says that it cannot serve. It says so for 8 s in every 12, on the shared clock: clients leave it for a better one, and can still come to it if the others are lost.

**Options.** To say so all the time would let 12% of volunteers, by hiding from every gateway, stop all failover. A threshold of 90% would let 3% drive every client to their own gateway. A move by one question alone would mark its asker.

**Tests.** `tests/gateway/test_partial_cuts.py`.

**Cost.** By arithmetic, about 12% of volunteers can now drive a gateway's clients away, where it took over a quarter. Just above the threshold, 6% of questions still find all three committees cut. A failover to such a gateway can wait 8 s.

**Its expected failure** is in `tests/bugs/test_open_asks.py`. The gateway is cut from one host of each of the question's committees, among forty volunteers.
