# T-leads-2: after the registries' servers were lost, a restore brought a withdrawn volunteer back

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A volunteer who was withdrawn after the backup was listed again, and paid.

**Cause.** Only the registries and the ledger had the withdrawal, and they share their servers.

**Fix.** Every gateway and judge is told every lasting notice, saves it, and reports it to a registry that does not show it. The group keeps its own copy too, which `group salvage` exports, and by which `group invite` refuses the name. See [the design](../decisions/a-restore-merges-what-survives.md).

**Test.** `test_one_services_disk_brings_everything_back`, in `tests/registry/test_never_back.py`.

**Cost.** A small file for each notice, at each of them.

**A first fix leaked.** It told every service, so relays, mirrors and issuers held the manifest that a verdict names. `test_nothing_leaks_through_a_dispute_and_a_failover` caught that.
