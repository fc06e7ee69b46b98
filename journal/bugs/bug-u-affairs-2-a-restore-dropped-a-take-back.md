# U-affairs-2: a restore dropped a take-back, and what followed one

**Status: fixed.**

**Found by** [an independent test](../runs/an-independent-test-of-groups-affairs.md), which read the first of these. We found the others by asking what else the same path could drop. All are fixed. No release had a take-back.

| Fault | Cause | Cure |
|---|---|---|
| **A salvage's draws and charges were lost:** 20 of 40 draws and 8 of 13 charges, in the test | Copies are ranked by a sum that was meant only to grow, and a take-back lowered it. So an older backup passed for the furthest copy. If a key had been folded in between, the salvage's records could not be merged, and were left out | A take-back adds to that sum |
| A salvage's retries were lost, with their pay, if a fold but no draw or charge had followed the backup | A fold adds nothing to that sum, and the tie went to the copy with more records | Of one ledger's copies, the one that has folded more is the later. That missed a fold to stubs, until [a review](../runs/a-review-of-the-last-changes.md) |
| **A take-back was dropped whole** if it took credit that had come back since the backup, or a grant that no copy had | A restore added a transfer only if the balance stayed at zero or more | Every grant and take-back in any copy is kept. The group then owes the difference |
| The office's `revoke-short-codes` lapsed, so that an issuer could debit the group again | Only the ledger knew of it. The runbook said to repeat it | The office's folder notes it |
| A group whose first grant came after the backup could make no codes until its next | Only the ledger had its sealed half | A restore seals it again |

## A debt

A group that owes can draw nothing, and `office restore` and `office balances` say so. The restored ledger folds the same key again, and the return pays the debt.
It can fall short, since a return is an average over draws and charges that the backup may lack. The group's balance is then what any restore from that backup would give, less the take-back.

| Other option | Why not |
|---|---|
| Take what the balance covers | The rest comes back to the group at the next fold, so the write is still lost |
| Credit the return at once | The pool would pay it a second time, or the other groups would bear it |

The audit still calls a group overdrawn, unless its debt is within what was taken from it and within what the ledger's restores can account for. So a ledger that was never restored may have none.

## What only a salvage has

Draws, charges and pay since the backup are on no other disk. A grant, a take-back or a code is lost only with the office's folder too, and a group's caps and revocations only with every issuer's folder and its own.

**Tests.** `tests/ledger/test_taken_back.py`. One plays twelve seeded histories, and restores from each of their 25 backups, with and without a salvage. Ten of the twelve failed before.
