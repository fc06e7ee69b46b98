# U-seals-4: a salvage refused every sound disk once more tokens were spent than drawn

**Status: fixed.**

**Found by** [an independent test](../runs/finds-seals.md), as a lead from reading.

**How it showed.** On real replicas, two tokens were spent and folded where one credit had been granted. The salvage of a sound disk then said "its accounts do not add up". Every replica has the same books, so all that came after the last backup would be lost.
It takes folded charges beyond all grants and `accounts/excess`: a minting issuer, or [a grant that was repeated by hand](bug-u-seals-2-an-honest-issuer-is-accused.md) in a federation that has used its credit up.

**Cause.** A salvage took every finding of the audit for damage. That one is a true record of what happened.

**Fix.** `Audit.contradictions` has the rules that no sound ledger breaks, and a salvage uses only those.

That check had also caught a high bit that flipped in the count of folded charges, which no sum covers. Such a copy would now pass for the furthest, and hide the others' records. So a restore takes the lower count if another copy has folded the same draws and pay.

**Tests.** `test_a_sound_disk_is_read_though_more_tokens_were_spent_than_drawn` and `test_a_damaged_count_of_charges_does_not_make_a_copy_the_furthest`. Both failed before.

**Cost.** If no other copy has folded the same, a damaged count is restored, and `office payouts` reports unpaid tokens.
