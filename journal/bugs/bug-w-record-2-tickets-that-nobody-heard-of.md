# W-record-2: tickets that no volunteer heard of were paid in full

**Status: fixed.**

**Found by** an independent test of 2798c002.

**How it showed.** For 30 s the gateways reached the ledger, but not the volunteers. Seven of eight answers were then paid twice over.

**Cause.** A member counts only an attempt that it has heard of. The gateway sent `Run` or `Forgone` once, and that was lost with the link.

**Fix.** For three minutes a gateway remembers each saved ticket that gave no output. It sends `Forgone` for those whenever one of their members links anew (`gateway/reminders.py`). A member that had heard of the attempt takes no notice.

**Cost.** Those messages, and their memory. A member can vouch for a ticket only while it knows the manifest's nonce, which is for one to three minutes. So a longer cut, or the gateway's death during it, still leaves those tickets with no counts. That is now part of [U-pay-1's gap](bug-u-pay-1-a-lost-count-overpays.md).

**Test.** `test_a_ticket_that_was_saved_while_its_members_were_cut_off_pays_nothing`.
