# N-registry-1: a registry that restarted took an honest group for fallen

**Status: fixed.**

**Found by** the outside check at c2b7ba7.

**How it showed.** In the outside check, at c2b7ba7, three registries each logged an honest machine as suspended for its group, as each restarted. No roster removed it for that. Had they restarted together, they would have been a majority.

**Cause.** A group's allowance is the median of the groups' sizes. A registry that had just started had its suspensions from disk, but no roster and few machines. So it reckoned the least allowance, 4, which that group had spent.

**Fix.** It weighs no group until it has a roster, or every machine has had time to join. Until the latter, the allowance does not fall below the one that it saved with its suspensions, since its first roster may be old or thin.

**Tests.** The last two of `registry/test_restarts.py`. The outside check was not repeated for it.

**Cost.** The suspensions file has a new field. If the groups really shrank while a registry was away, it agrees to a fall up to 60 s late.
A registry that has lost its disk has no saved allowance, and goes by its first roster and by those that have joined.
