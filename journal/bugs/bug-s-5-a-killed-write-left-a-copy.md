# S-5: a killed write left a copy of the wallet for good

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A process was killed while its wallet was synced. Once all tokens were spent, a hidden file still held one, and a token names a question.

**Cause.** Each write made a draft under a new random name, and only an error removed it. Issuers' keys and sealing keys were written the same way, and their copies outlived their erasure.

**Fix.** A writer locks its draft, and every write first removes the unlocked drafts of its folder. A wallet does so at every edit, so no token is spent before its copies are gone. A role writes its status every few seconds.
One fixed name would have made two writers wait for each other's sync, and would have left the draft of a file that is never written again.

Earlier releases' drafts have names such as `.zprofile` has, and a client's folder may be a home. So those are removed only if their content shows what they are: tokens beside a wallet, a private key in an issuer's folder, or sealing keys that this machine can open.

**Cost.** Each write lists its folder.

**Test.** `tests/net/test_drafts.py`, and `tests/client/test_no_copies.py`, which kills a wallet's process at each write and searches its folder. No question is ever written.

**The first script** finds no file with a spent token.
