# S1: one group became every dealer

**Status: fixed.**

**Found by** an independent review of how the parts fit together at 58be72e.

**How it showed.** A group with no role enrolled twice as many machines without an address as there were hosts. On a real network of 18 groups, 5 of 5 answers were wrong, with exit code 0.

**Cause.** The draw capped a group only among the machines that do not host, where that group was alone. The roster then counted one dealing group, and took its made-up names for strangers ([F3](bug-f3-made-up-names.md)).

**Fix.** The caps are applied to all volunteers first, and then again to those that do not host. No cap is above a half. Hosts deal too unless the others are of four groups, which is enough for any pair.
F3's fix alone would have let the same group stop the service.

**Tests.** `bugs/second/test_all_dealers.py`, on paper and on the real network, and `protocol/test_groups.py`.

**Cost.** Hosts also deal in more networks than before. The shape of the target's is unchanged.

**An independent review** read the caps, the reserve and the search for a committee, and found no way to a second seat. No seat depends on the draw being fair, since each reader of a committee compares its groups.
