# U-receipts-1: a second try fails while a thief spends the same token

**Status: fixed.**

**Found by** [the simulator's seeds 19 and 166](../runs/chance-and-eased-checks.md#no-second-try-that-finished).

**How it showed.** Someone with a copy of a paid token takes its next ticket, and fetches output. The owner's second try then fails after 88 s. With the real cores on a made-up clock, the try after that was answered, 129 s after the first began.

**Cause.** The owner's receipt says that nothing was taken on the thief's ticket. Since [K-4](bug-k-4-an-understated-receipt.md), a gateway refuses a receipt that denies what was fetched, until it forgets that attempt, two minutes after its end.

**Fix.** Tickets [no longer have receipts](../decisions/pay-by-the-hosts-counts.md), so a gateway has nothing to refuse.

**Test.** `test_a_second_try_finishes_though_a_thief_has_used_a_ticket`, in `tests/gateway/test_pay.py`.
