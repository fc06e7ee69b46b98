# N-office-6: signing an amendment on a full disk destroyed its signatures

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7fc.

**How it showed.** `amendment sign` said to free some space and run it again. The second run said "not an amendment". The groups that had signed then refused a new proposal, as another of the same version.

**Cause.** The command emptied the file, and then wrote it.

**Fix.** A file that exists is replaced in one step, and keeps its mode. No other file of the tools is written in place, except the status page, which is made anew each time.

**Test.** `tests/bugs/federation/test_signing_on_a_full_disk.py` failed before.

**Cost.** The signer needs room for a second copy, and the right to write in the file's folder.

**An independent review** signed three times on a full disk, and the file survived. By reading, the new file keeps the mode but not the owner.
