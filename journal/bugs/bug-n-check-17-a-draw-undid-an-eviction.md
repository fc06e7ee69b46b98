# N-check-17: a draw that began before an eviction lists the convict again

**Status: fixed.**

**Found by** the outside check at 111c932.

**Showed.** In the outside check at 111c932, one roster evicted a cheater, and 3 s later the first version of the next epoch had it in service. The registries signed its removal again within 0.4 s. It got no work, since gateways act on the verdict itself.

**Cause.** A listing is derived from the votes of its call, and its first version has no removals. By the registries' logs, that draw was under way when the verdict came, and was held up as one of them was wiped.
Nothing carries a removal over from the epoch before, as `carried_over` does for separations.

**Test.** `test_an_epoch_that_was_called_before_an_eviction_does_not_undo_it`, in `tests/registry/test_agreement.py`, is expected to fail.

**Open.** No fix has been tried. Every registry must derive the same first version, so a removal that came after the votes would have to travel with the reveals.

## Later

[The agreement was rebuilt](../decisions/the-roster-in-four-phases.md) for what this entry left open.
