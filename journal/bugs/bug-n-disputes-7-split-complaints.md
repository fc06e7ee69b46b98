# N-disputes-7: two accusers that tell different registries put a dealer out for nothing

**Status: fixed.**

**Found by** an independent review.

**Open.** An independent review found it, and ran it on four registries' `Archive` and `Suspensions`.

**How it shows.** Two hosts complain falsely of one dealer. One tells two registries of four, and the other tells the rest. All four hold the dealer, and only two hold each accuser, so both go on working.
Each accuser has spent its say at two registries, so the two can do this once an hour without being put out. Its effect on [a coalition's share](bug-n-disputes-1-quarrels-raise-a-share.md) was not measured: those figures are for registries that agree.

**Cause.** A registry charges the first accuser that it hears. The other complaint reaches it through the ledger, but is needless by then, since the accused is out.

**Not fixed.** We worked through these on paper, and built none:

- Charging every accuser lets one cheater take out all the machines that it wrongs.
- Also charging the accuser with the earliest date makes the registries agree, if each hears every complaint. But a complaint has no standing once its epoch's roster is forgotten, so colluders can make theirs too late for the ledger to spread them.
- Suspending the accused only if a majority hold the same accuser lets a real cheater stay in, by having accomplices accuse it first at some registries.

**Test.** `tests/bugs/disputes/test_split_complaints.py`, an expected failure.

**Since fixed** by [one for one](../decisions/one-for-one.md). The ledger now orders the two complaints, and every registry charges the first. `tests/registry/test_ordering.py` shows it.
