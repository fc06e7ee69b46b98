# S-5: a killed write left a copy of the wallet for good

**Status: fixed, but for a gap.**

**Found by** an independent test of f22a852b.

**How it showed.** A process was killed while its wallet was synced. Once all tokens were spent, a hidden file still held one, and a token names a question.

**Cause.** Each write made a draft under a new random name, and only an error removed it. Issuers' keys and sealing keys were written the same way, and their copies outlived their erasure.

**Fix.** A writer locks its draft, and every write first removes the unlocked drafts of its folder. A wallet does so at every edit, so no token is spent before its copies are gone. A role writes its status every few seconds.
One fixed name would have made two writers wait for each other's sync, and would have left the draft of a file that is never written again.

**What remains.** Earlier releases' drafts have names such as `.zprofile` has, and [nothing tells one from a person's own copy](bug-w-clients-7-a-persons-file-was-taken-for-a-draft.md) of a wallet or a key. So those stay, but for sealing keys that this machine can open. *Unfixable.*

**Cost.** Each write lists its folder.

**Test.** `tests/net/test_drafts.py`, and `tests/client/test_no_copies.py`, which kills a wallet's process at each write and searches its folder. No question is ever written.

**The first script** finds no file with a spent token.
