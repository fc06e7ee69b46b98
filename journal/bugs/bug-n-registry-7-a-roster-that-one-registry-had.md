# N-registry-7: complaints about a roster that only one registry had

**Status: open.**

**Found by** a whole run of the tests, and an independent review of [the change that answered it](../runs/chance-and-eased-checks.md#a-ledger-that-died-before-all-had-the-roster).

**How it showed.** The ledger was killed when one of three registries had given out a new roster. A host's complaint about that epoch was then refused: "too few registries took the report". An entry should count without the ledger.

**Cause.** A registry takes its newest roster only from the ledger, and since N-gate-1's fix only after it has written there. From the other registries it fetches only earlier ones. It rules on no complaint whose roster it lacks.

**Not fixed.** A registry could take a newer roster from another, since a majority has signed it. But it must then not give that out until the ledger has seen its seats, or a machine could work unpaid.

**Test.** `test_a_complaint_counts_though_only_one_registry_had_its_roster_when_the_ledger_went`, in `tests/registry/test_registries.py`, is expected to fail.
