# F3, D10, S5: a group's made-up names counted as strangers

**Status: fixed.**

**Found by** independent reviews of the federation, of the disputes and of how the parts fit together at 58be72e.

**How it showed.** In the founding guide's federation, one group with 100 made-up names read 35% of questions (F3a). With some groups behind routers, both hosts were of one group in 12 to 15% (F3c, D10).
In 55% of committees, a host's own group judged its partner's view (S5). F3b is [C3](bug-c3-both-sides.md).

**Cause.** Owners were groups only if eight groups were present, and otherwise operators, whose names a group chooses. The pairing counted the hosts' groups and the roster the dealers'. Nobody checked the pair.

**Fix.** Only groups count, whoever is present. A committee is of four groups, and its judges of six others. Both clients refuse a roster that pairs one group, and gateways, members and judges check the committee.

- `min_groups` stops the service when too few groups are left, since two groups can satisfy `min_operators` alone. The hosts must be of half as many, or it would be enough to flood those with addresses.
  A region needs as many, or two groups could make one up. Founding sets it to half of the groups that may lend.
- The search for a committee looks ahead by group. With three groups of 40 machines it had taken 11 s to find nothing.
- With fewer than ten judges listed, the draw gives no seat to a judge's group. Its pairs could never serve, and would use up honest hosts. A refusal in `invite` alone would not bind that group.
- Where judges' groups lend, ten judges stay listed even if silent.
- Founding and amendments refuse a federation in which fewer than `min_groups` may lend.

We considered counting `min_groups` again after each removal. Attackers would spare one machine of each group, so it gains nothing. A flood ends the epoch within seconds, and the caps then apply again.

**Tests.** `registry/test_one_group.py`, `protocol/test_draw.py`, `bugs/second/test_own_judge.py`, the vectors, and `protocol/test_groups.py`, whose property test compares the search with trying everything.
Tests that counted on six judges who all lend now expect no committee.

**Cost.** The smallest federation has twelve groups, not eight. With only four that lend, the loss of one group's last machine stops the service. The rules have one more field.

**An independent review** compared the checks of rosters and committees in both clients, and read the changed tests. It found no way to two seats, or to a seat and a judge. One judge of six can stop the service ([N-trust-3](bug-n-trust-3-one-judge-of-six.md)).
