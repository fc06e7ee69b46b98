# T-record-9: a gateway that is stopped politely drops the answers in hand

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A gateway that is stopped politely drops the answers in hand.

**Cause.** The first signal cancels it.

**Fix.** At the first signal it accepts no more questions, and tells every client that it cannot serve, so that those with another gateway move, idle or not. It serves those who stay, retries included, until nobody has fetched for 7 s, or for one deadline. A second signal stops it at once.

**Test.** `tests/gateway/test_stopping.py`, whose last test stops real gateways in mid-answer.

**Cost.** A federation with one gateway refuses newcomers for as long as it drains. Where there are two, an answer still moves, and uses a ticket, since only what an idle client also sees may change a route.
