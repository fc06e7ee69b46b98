# T-answers-13: a resting cheater returns under a new key if two registries restart just before a draw

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A resting cheater returns under a new key if two registries restart just before a draw.

**Cause.** A registry counts the 20 s for a verdict from when its own process first saw the rest.

**Fix.** An operator may add no machine from a rest's first moment. And the wait for a verdict is over, whatever this process has counted, once the signed roster has left that machine out. That also keeps it from returning under its own key.

**Tests.** The last two of `tests/registry/test_restarts.py`.

**Cost.** An honest operator can add no machine during the seconds before a verdict frees it.
