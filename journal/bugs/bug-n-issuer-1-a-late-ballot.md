# N-issuer-1: a ballot that landed late replaced a newer one

**Status: fixed.**

**Found by** an independent review, by reading. A second one reproduced it.

**Showed.** An independent review read it, and a second showed it on a made-up ledger. A write of an issuer's ballot goes unanswered, the issuer writes a newer one, and then the first lands.

**Cause.** The ballot was written whatever its place held. The issuer put it right in its next round, 2 s later. Had a sole issuer lost its disk first, its newest token key would have had no copy ([F10](bug-f10-the-only-issuer.md)).

**Fix.** A ballot is written only over the version that its issuer has just read, as a registry's statement is.

**Test.** `test_a_ballot_that_lands_late_does_not_replace_a_newer_one`, in `tests/issuer/test_rotation.py`, which fails without the fix.

**Cost.** If the late one lands between the read and the write, the newer waits for the next round.

**An independent review** ran the issuer's loop on a real ledger, and let about 60 unanswered writes land late, in any order. The ballot went back 21 times without the fix, and never with it.
