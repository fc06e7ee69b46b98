# N-verdicts-1: once its judge had left, a lost disk and a lying registry could lift an eviction

**Status: fixed.**

**Found by** [an independent test](../runs/finds-waits.md), by reading.

**How it showed.** Three registries of four take a verdict, and an amendment that removes its judge reaches the fourth first. If one of the three then loses its disk and another lies, one word is left where two are needed. With real registries that had no such words, the verdict never came back.

**Cause.** Only the registries could vouch for a former judge's verdict. Gateways and judges kept it on disk, but could not hand it back, and dropped it at their next start.

**Fix.** A judge keeps it across a restart. If a registry will not take it, the judge signs the same conviction itself, and the registry joins two groups' signatures into an ordinary verdict. That trusts nobody new, since two judges could always evict.

**Another option.** Registries could keep each other's words. That leaves a window before they have exchanged them, and fails if all lose their disks.

**Tests.** `registry/test_seconding.py`. The first two fail without the fix. The first discards the registries' words by a patch, and so does not play the race itself.

**Cost.** One more message. A verdict that was made anew names judges who did not hear the case. A judge that has missed an amendment will second what two former judges sign meanwhile, as a registry that has missed it will uphold that.
