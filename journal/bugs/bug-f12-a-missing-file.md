# F12: an amendment with a missing file blocked all later ones

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

**How it showed.** Nobody had the file that an amendment named, and version 1 stayed in force for good, though a later amendment was signed.

**Cause.** A node waited for that file without looking at later configurations. `propose` also allowed a file too large to fetch.

**Fix.** Every signer refuses such a file. A member prepares for each configuration in a task of its own, so none holds up another. A registry stays under the one in force until it can use a later one, as for [S4](bug-s4-an-amendment-that-cannot-be-used.md).

**Test.** `bugs/federation/test_stuck_amendment.py`, on real nodes.

**Cost.** None beyond S4's.
