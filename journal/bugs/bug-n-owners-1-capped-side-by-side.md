# N-owners-1: two large groups were paired with each other

**Status: fixed.**

**Found by** the maintainers, as they recomputed the odds.

**How it showed.** In the recomputed odds, two groups with 23% of the machines each read 4.3% of questions, where their caps of 5% should give 2.3%.

**Cause.** Hosts were capped and paired in one shuffled order. A group that makes up many machines fills its cap at the start of that order, and neighbours are paired. With enough machines, every host of one group met one of the other.

**Fix.** The hosts are shuffled again after the caps. The two groups now read 2.3%.

**Test.** `protocol/test_groups.py::test_two_groups_that_flood_the_draw...`.

**Cost.** None.
