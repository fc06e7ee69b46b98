# N-registry-3: a restore in the middle of an agreement stopped the rosters

**Status: fixed.**

**Found by** an independent review.

**Showed.** In an independent review, with real seats on a ledger in memory, and no liar. Of 150 random schedules of faults that could empty the ledger, 19 ended with registries that had no new roster for two minutes. At c7d8548, 37 did.

**Cause.** A registry that missed a vote in the ledger remembered so by the vote's digest, for as long as any call named it. While no machine comes or goes and no roster is signed, each new vote has the digest of the last. So it was never read again.

**Fix.** A miss is remembered for one call only. A liar gains no reading by that, since it could already name its votes by turns.

**Test.** `test_votes_that_a_restore_has_lost...`, in `tests/registry/test_agreement.py`.

**Cost.** A vote that is no good is read once for each call that names it.

**What a restore still does.** A registry that had not read the lost votes sits out the rest of that epoch. One that loses its disk as well forgets what it signed: with that, one schedule among three registries gave two rosters of one epoch ([N-registry-4](bug-n-registry-4-lost-disks-and-a-restore.md)).

**A second independent review** read the fix. A liar gains no choice by showing a vote late, since a registry that restarts already reads it again.
