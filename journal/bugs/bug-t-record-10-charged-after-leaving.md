# T-record-10: a question that meets an outage of the ledger is not refused, and can be charged after its asker has left

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A question that meets an outage of the ledger is not refused, and can be charged after its asker has left. It was also found as T-answers-1.

**Cause.** The gateway goes on writing a ticket for 88 s, and its client gives up after 45 s. A ticket has no expiry.

**Fix.** A ticket is taken only under [a booking](../decisions/the-offer-is-the-acceptance.md), which ends 7 s after its holder's last poll. It is written again only while that lasts, and a charge not in its client's last 7 s. A question that gets no offer is refused, and a gateway makes none once a batch is overdue.

**Test.** `test_a_question_is_not_charged_after_its_asker_has_left` and the three after it, in `tests/gateway/test_offers.py`.

**What remains.** One who hangs up just after the offer can still be charged in the next seconds, or within 45 s by a relay that doles out polls which it has kept. A write that etcd had logged as its majority went can commit when that returns, and no gateway can take it back. The question keeps that token either way.
