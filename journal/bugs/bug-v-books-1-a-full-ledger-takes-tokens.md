# V-books-1: a full ledger accepted questions, and took their tokens

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** Members who held tokens were accepted, failed after 90 s, and had a token less.

**Cause.** A gateway learnt that the ledger was full only from a refused charge, and forgot it after 30 s. A client that has signed can take no refusal.

**Fix.** Every batch, even an empty one, offers the ledger a charge whose comparison can never hold. A full ledger refuses that before it compares. So a gateway knows within a batch, with no question at stake, and refuses newcomers before they sign. The books have no new rule.

**Cost.** One small transaction in each batch. While the ledger is full, a batch takes two blocks. Those who signed in the very batch in which it filled still wait for room, on their credit.

**Test.** `test_a_gateway_learns_that_the_ledger_is_full_with_no_question_at_stake`. The first script now passes.
