# T-operators-14: repeating `amendment propose` erased the signatures in its file

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The same command, given after the groups had signed, left a file with no signature, which each of them then refused to sign.

**Cause.** It overwrote `--out`, and each proposal has a new expiry.

**Fix.** It replaces only an empty file, an unsigned amendment, or one whose version has been published. It costs nothing.

**Test.** `test_a_proposal_replaces_no_signature_and_no_other_file`.
