# W-review-1: the audit excused debts that had been paid, and the drill judged pay loosely

**Status: fixed.**

**Found by** [a review](../runs/a-review-of-the-last-changes.md).

**How it showed.** In a restored ledger the audit allowed a group to owe all that had ever been taken back from it, and all that a merge had once found, for good. The restore drill passed as soon as the sum of all pay touched the right figure, though later counts could still lower it, and one token's excess could hide another's lack.

**Fix.** A restore notes each debt exactly, and the books lower that note in the step that pays it (`note_repayments`). The audit allows nothing else. The drill waits until no volunteer's disk has a count that the ledger would take, and then judges once, token by token.

**Cost.** One more row is read whenever an account changes. The drill takes two minutes longer.

**Tests.** `test_a_debt_that_has_been_paid_excuses_no_other`. After every step the model plants a debt of one more credit, which the audit excused in all 12 histories with take-backs before.
