# N-offers-1: an ask can be accepted just before the gateway hears that its hosts are too slow

**Status: fixed.**

**Found by** [an independent review](../runs/the-tests-that-protocol-7-changed.md).

Protocol 6 decided again when the ticket came, a poll after the offer, and then refused for free. Now the offer is the acceptance, so such an ask is charged and then paused. It keeps its credit.

**Fixed at its cause,** which was the second for which a host kept the news. [A later decision](../decisions/admitting-once.md) would only have moved that second.
A host now advertises at its next tick, a quarter of a second, once its promise is half as slow again as the gateway was told. What a host cannot know yet is K-31.

**Tests.** `test_a_gateway_hears_within_a_tick_that_a_host_is_far_slower`, in `tests/volunteer/test_pace.py`. The rehearsals' stand-ins follow the same rule, and the two tests in `tests/gateway/test_admission.py` no longer wait before they ask. The first is now just what the expected failure was, so that is gone.
