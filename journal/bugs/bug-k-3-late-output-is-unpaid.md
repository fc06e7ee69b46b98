# K-3: a committee is not paid for output that reaches the asker after the next ticket is signed

**Status: fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** A committee is not paid for output that reaches the asker after the next ticket is signed. That was up to 18 tokens, in 3 of 2,229 questions.

**Cause.** The client goes on reading an attempt after it has signed the next ticket. Two tries to stage that on a made-up clock did not show it.

**Fix.** Once a client has signed [a receipt](../decisions/receipts-in-tickets.md), it takes no more from that attempt. The next committee computes those tokens again, and is paid for them.

**Test.** `test_a_committee_is_paid_for_all_that_was_read_while_the_next_ticket_waited`, which is the larger case that [U-record-3](bug-u-record-3-a-whole-answer-is-not-fetched.md) found.
