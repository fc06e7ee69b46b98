# D3: a cheater blocked its own conviction

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e.

**How it showed.** A liar reported conflicts of attempts that had ended 30 s before, and still had work 200 s after its lie. It was a race, which the liar won in 3 runs of 4.

**Cause.** Registries passed on one conflict of a pair at a time. A stale one had no witness, and held the pair's turn for 12 s. The honest host gave the true one up after 30 s.

**Fix.** There is no turn any more ([D2](bug-d2-a-view-for-nothing.md)), and a conflict that brings no verdict in 20 s [suspends its committee](bug-d9-quarrels.md).

**Test.** `bugs/disputes/test_escapes.py::test_a_liar_cannot_keep_its_pairs_turn_with_conflicts_that_have_no_witness`.

**Cost.** If a pair's first conflict cannot be judged, the liar is suspended with three honest machines, and not evicted. The gaps that are left in suspension are those of D9.
