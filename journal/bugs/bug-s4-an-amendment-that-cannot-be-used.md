# S4: an amendment that could not be used ended every volunteer for good

**Status: fixed.**

**Found by** an independent review of how the parts fit together at 58be72e.

**How it showed.** A proposer renamed the model in its own file. Every volunteer and judge exited, and did so again at each start, even after a correction.

**Cause.** Only `propose` refused to change a rule that describes the model. A node saved a configuration and then died preparing for it.

**Fix.** Every signer checks those rules against the model itself.

Should such an amendment be signed all the same, a node logs `Declined` with the reason and goes on following.
A registry never sits under a configuration that it cannot use: it stays under the one in force until a later one is known. See also [F12](bug-f12-a-missing-file.md).

**Tests.** `bugs/second/test_misdescribed_model.py`, `ops/test_review.py`, and in `registry/test_amended.py` a real volunteer that restarts between the bad amendment and its correction.

**Cost.** A node with another version of the engine now idles and says why, where it used to exit. A volunteer that must first download the model does not freeze its scripts for the collector until its next start.

**An independent review** read every field of an amendment against what a signer checks or is shown, and found none that ends a node unseen. One rule lived only in `propose`: that replacing every issuer calls for a new token key. Signers now check it too (`ops/test_review.py`, "issuers without a token key").
