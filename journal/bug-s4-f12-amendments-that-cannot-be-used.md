# S4, F12: an amendment that could not be used ended every volunteer, or blocked all later ones

**How it showed.** A proposer renamed the model in its own file. Every volunteer and judge exited, and did so again at each start, even after a correction (S4). An amendment whose file nobody had kept version 1 in force for good (F12).

**Cause.** Only `propose` refused to change a rule that describes the model. A node saved a configuration and then died preparing for it, or waited for its file without looking at later ones.

**Fix.** Every signer checks those rules against the model itself, and refuses a file too large to fetch.

Should such an amendment be signed all the same, a node logs `Declined` with the reason and goes on following. A member prepares for each configuration in a task of its own, so none holds up another.
A registry never sits under a configuration that it cannot use: it stays under the one in force until a later one is known.

**Tests.** `bugs/second/test_misdescribed_model.py`, `bugs/federation/test_stuck_amendment.py`, `ops/test_review.py`, and in `registry/test_amended.py` a real volunteer that restarts between the bad amendment and its correction.

**Cost.** A node with another version of the engine now idles and says why, where it used to exit. A volunteer that must first download the model does not freeze its scripts for the collector until its next start.

**An independent review** read every field of an amendment against what a signer checks or is shown, and found none that ends a node unseen. One rule lived only in `propose`: that replacing every issuer calls for a new token key. Signers now check it too (`ops/test_review.py`, "issuers without a token key").
