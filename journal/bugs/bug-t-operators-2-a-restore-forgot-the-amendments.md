# T-operators-2: after the loss of the registries' servers, a restore forgot every amendment

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The registries came back from the founding's copies, and signed rosters under the genesis. Everyone else refused those, so nothing was answered.

**Cause.** Only the registries and the ledger kept the chain, and the backup left it out.

**Fix.** The backup, the bundle and every service keep the chain, with the files that it names. A registry begins no epoch under a configuration that it knows to be superseded. See [the design](../decisions/a-restore-merges-what-survives.md).

**Test.** `test_one_services_disk_brings_everything_back`, in `tests/registry/test_never_back.py`.

**Cost.** After an amendment, each backup holds the page, and a model that no release ships.
