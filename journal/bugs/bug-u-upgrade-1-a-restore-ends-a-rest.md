# U-upgrade-1: a cheater's rest ends when three registries lose their disks

**Status: open.**

**Found by** [an independent test](../runs/finds-upgrade.md), which saw it once in four runs.

**How it showed.** Three of four registries came back from old copies, and the ledger was restored. A cheater was listed and paid 12 minutes into its hour, though the fourth registry still held its rest.

**Cause.** A registry takes a quarrel that it can check by that epoch's roster, or on the word of two registries. Once the roster is forgotten, one registry's word is not enough. On paper, that ends the rest every time.

**Open.** No fix has been run. To take one registry's word would let a liar rest anyone, and so would taking one salvage's. A cure would keep the signed roster of each living quarrel, and hand it over with the quarrel. That changes what registries store and tell each other.

**Its expected failure** is `test_a_rest_that_only_one_registry_still_holds_lasts_its_hour`, in `tests/registry/test_ordering.py`.
