# R-5: a crowd of claims could drive the adopter's clients away

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** It was found by reading. A dead gateway's claims leave on one boundary, and their committees all answer at once. In `bench gateway 10 --orphans 3500 --stolen 0.6` that put the main process 0.97 s behind, with no other load. From 1 s on, workers failed every poll, so the sessions that had just come would move again, and bring the same crowd to the next gateway.

**Cause.** A worker took a core that was behind for one that was frozen.

**Fix.** The core says `Behind` for each batch that it takes too late. A worker fails polls only if the core has been silent for a second, or is 5 s behind (`gateway/pulse.py`). From half a second on it says that the gateway is full, so that new sessions go elsewhere. It still stops reading reports at 1 s, which is how the core catches up.

Claims are not rationed, since that would [split their crowd](bug-u-link-2-a-gateways-death-tells-askers-apart.md).

**Cost.** Clients leave a core that crawls after 5 s, and not after 1.

**Not shorter: the pause.** In that run all 3,500 were adopted and none restarted. From its first claim, an answer waited 3.8 s for output at the median and 5.0 s at the 99th percentile, and 3.2 and 4.0 s with a whole core. Most of that is the hold, which protects the askers. A client needs about 2 s more to notice the death, so the goal of 3 s is out of this design's reach.

**Tests.** `test_a_core_that_works_off_a_rush_keeps_its_clients_for_a_while_but_is_full` in `tests/gateway/test_server.py`, and `tests/gateway/test_pipe.py`. The bug had no script.
