# U-pay-1, J-9, V-leads-3: an attempt whose counts are lost is overpaid

**Status: fixed, but for a gap.**

**Found by** [the design](../decisions/pay-by-the-hosts-counts.md), and seen in [an independent test](../runs/an-independent-test-of-groups-affairs.md): 15,150 shares were paid for 14,700 of work. An independent test of f22a852b then stopped a gateway politely during a restore, and each member kept 300 for 19 tokens.

**Cause.** An attempt pays its ticket's whole length until two members' counts are filed. A member handed its count in, heard nothing back, and kept it only in memory. A first fix handed it in again if the gateway was lost within two minutes, which a longer outage of the ledger defeated.

**Fix.** The member owns its count until the ledger has it (`volunteer/unfiled.py`).

- It signs the count as soon as its work ends, and saves it. A signed count is true for good, so a disk that was rewound does no harm.
- It hands it in until that gateway replies `Filed`: at once if the link is lost, and otherwise after 15 s, doubling to an hour. After two tries it turns to the next gateway.
- A gateway replies only once the entry has the count, or has no use for it, and its own copy is synced. It stays silent if there is no such entry, since a restore may have lost that for a while.

So a gateway may drop any count, and now does after five tries (R-6). It sends none while it lacks the ledger, and reads their records apart from those that starts wait for.

**Cost.** One more message, and two small writes of a volunteer's disk, for each attempt that stops short. That disk holds the credit token's id meanwhile. A count for a ticket that was never saved is repeated for a week, 180 times in all, and reaches every gateway.

**The gap.** If three of a committee's four members die while they are still at work, they have no counts to keep. Each would have to sync a bound before it gave more output, so a slow disk at any host would stall its answers. That was not built. Nor have members that [never hear of a saved ticket](bug-w-record-2-tickets-that-nobody-heard-of.md), because its gateway dies at that moment or is cut off from them for minutes. A lying gateway can also reply `Filed` and file nothing. No asker pays more, and nobody's shares fall.

**Tests.** In `tests/volunteer/test_tabs.py`: `test_counts_that_die_with_their_gateway_are_handed_to_another_once`, `test_a_count_is_handed_in_until_its_bearer_says_that_the_ledger_has_it` and `test_counts_outlast_a_kill_of_every_member_before_they_were_due`. The gateway's side is in `tests/gateway/test_pay.py`. `test_an_attempt_whose_members_all_lose_power_is_paid_only_for_what_it_gave` is expected to fail. V-leads-3's script passes, but its outage is so short that it did after the first fix too.
