# W-clients-7: a person's hidden file was deleted as a draft

**Status: fixed.**

**Found by** an independent test of the fixes, at 9d7b8d97.

**How it showed.** A second wallet named `.wallet_1`, and an archive `.backup_1` with a wallet in it, were deleted by the next question.

**Cause.** The fix of [S-5](bug-s-5-a-killed-write-left-a-copy.md) took any such name for an earlier release's draft, if the file held a token. An issuer did the same with any that began as a key or a certificate does.

**Fix.** Both rules are gone. A person's copy can have a draft's name, mode and very bytes, so no test of the file can tell them apart. A wallet and an issuer remove only what is named `.blindpair-draft-`.
A node still removes an earlier draft of its sealing keys, which lies in memory, opens under its own key alone, and must not outlive them.

**Cost.** A draft of a wallet or of an issuer's key that an earlier release left stays, until its owner deletes it.

**Test.** `test_a_persons_hidden_wallet_is_left_alone`, in `tests/client/test_no_copies.py`.

**The first script** finds both files in place.
