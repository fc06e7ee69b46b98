# K-40: `status` failed on the folder of one node of a local network

**Status: fixed.**

**Found by** a reading of b2b8c582.

**Cause.** It took the node's folder for a network's, though its help offered both.

**Fix.** It finds the network above, and reports that node alone. It costs nothing.

**Test.** The stopped network in `tests/lab/test_restart.py`.
