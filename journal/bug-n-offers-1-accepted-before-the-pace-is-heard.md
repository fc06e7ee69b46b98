# N-offers-1: an ask can be accepted just before the gateway hears that its hosts are too slow

**Found by** [an independent review](the-tests-that-protocol-7-changed.md).

Protocol 6 decided again when the ticket came, a poll after the offer, and then refused for free. Now the offer is the acceptance, so such an ask is charged and then paused. It keeps its credit.

**Open.** Two tests in `tests/gateway/test_admission.py` now wait a second before they ask, and fail without that.

**Its expected failure** is in `tests/bugs/test_open_asks.py`.
