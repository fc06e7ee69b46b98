# N-ledger-3: one issuer of three could stop every election

**Status: fixed.**

**Found by** an independent review.

**How it showed.** In an independent review's test, an issuer abstained, and posted an old ballot of another's under its own name. No key was elected again. After a restore, there would have been no token at all.

**Cause.** The gate binds a ballot's place to its writer. But readers go by the signature, and took whichever ballot of an issuer's was listed last.

**Fix.** A ballot has a serial number, and the highest counts. An issuer goes above any of its own that it finds, so it needs no memory, and a copy from before a restore does no harm.

**Test.** `test_a_liar_cannot_hide_a_vote_behind_an_old_ballot`, in `tests/issuer/test_rotation.py`.

**Cost.** One more field in a ballot.
