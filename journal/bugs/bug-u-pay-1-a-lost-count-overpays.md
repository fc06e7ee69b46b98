# U-pay-1: an attempt whose counts are lost is overpaid

**Status: partly fixed.**

**Found by** [the design](../decisions/pay-by-the-hosts-counts.md), and seen in [an independent test](../runs/an-independent-test-of-groups-affairs.md): 15,150 shares were paid for 14,700 of work.

**Cause.** An attempt pays its ticket's whole length until two members' counts are filed. A member handed its count to one gateway, once, and keeps it only in memory.

**Partly fixed.** A member now keeps a count for two more minutes, and hands it in again if it loses its link to that gateway. Filing one twice changes nothing.

| Other option | Why not |
|---|---|
| Hand every count to two gateways | It would stop a lying gateway too. But a second gateway would learn the credit token and the committee of every short attempt, with no fault at all |
| Have the gateway confirm each filing | It is one more message, and helps only if the ledger is away for over two minutes and the gateway then dies |
| Keep counts on the member's disk | A disk that was rewound would sign too low a count, and a seized one would hold credit tokens |

**What remains.** If three members restart within two minutes of an attempt's start, fewer than two counts come. So a loss of power overpays the work of its last two minutes. So does a gateway that drops counts on purpose, or dies after holding them for over two minutes.
No asker pays more, and nobody's shares fall. The excess is at most the ticket's length for each such attempt.

**Tests.** In `tests/volunteer/test_tabs.py`, `test_counts_that_die_with_their_gateway_are_handed_to_another_once` passes, and `test_an_attempt_whose_members_all_lose_power_is_paid_only_for_what_it_gave` is expected to fail.
