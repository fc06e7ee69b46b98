# J-30, J-31, J-32: a late gateway stayed late, and an overloaded relay seemed to serve too little

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A gateway that was offered 273 questions a second left 78% of its polls unanswered, and failed 27 answers a second. [Later runs](../runs/where-overload-goes.md) did not repeat that. We met it again while other work took half of the main process's time: of 757 questions a second it finished 6, and answered 1 poll in 170.

**Cause.** A core that is late drops polls. A newcomer whose poll was dropped has no refusal, so it asks again every second for 25 s. Then 750 questions a second are 20,000 polls, and merely to decode and drop them keeps the core late.

**Fix.** Once the core has been late for three pings in a row, its workers refuse newcomers themselves, with a wait of 2 to 8 s (`gateway/pulse.py`). Retries, accepted questions, fetches and 32 newcomers a second from each worker still go to the core.

**Cost.** Those refusals are not in the gateway's totals.

**Test.** `test_a_core_that_stays_late_is_spared_a_crowd_of_newcomers_and_nobody_else`, in `tests/gateway/test_server.py`. The bugs had no scripts.
