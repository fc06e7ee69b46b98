# N-disputes-1: quarrels can raise a coalition's share of the questions

**Status: partly fixed.**

**Found by** the maintainers, while reckoning the cost of D9's fix. An independent review found a further way to gain.

**Partly fixed.**

**How it shows.** On paper, four colluding groups of 60 had 37% of the honest machines suspended, and read 14.3% of questions in place of 12.3%. [D9](bug-d9-quarrels.md) has the method, and the attackers who gained nothing.

**Cause.** D9's fix, by which a quarrel suspends all its parties. A coalition that already has all the seats that the draw allows it replaces the machines that it spends, and its victims are not replaced.

Worse, a cap is at least twice an even share, so it rose with each group that was suspended.

**Fix.** A group's cap in the draw falls by the share of its allowance that it has spent, so what it pays cannot be replaced. A suspended group still counts as one. Registries put those shares in their votes, and the draw takes the median.
[D9](bug-d9-quarrels.md#a-limited-say) has the figures.

**Tests.** `bugs/disputes/test_coming_back.py::test_groups_gain_no_seats_by_trading_made_up_machines_for_honest_ones`, and `registry/test_suspension.py` for the votes.

**Cost.** An honest group that is near its cap loses seats too, while machines of its own are out. A vote has one more field.

**What it does not cover.** A group that is under its cap can still make up more machines, with quarrels or without. Colluders who are scattered through honest groups pay one machine for four or five. By that arithmetic they lose share only while they have less than about a sixth of all machines.

## What an independent review found

**The falling caps were a new way to gain.** The full cap was reckoned as if no cap had fallen, so a coalition that spent nothing itself kept its seats while its victims lost theirs.
Take eleven groups of 4 machines, seven of 60, and two that collude. Three false complaints against each of the seven raised the two from 20% of the dealers to 42%, which is twice the cap.
Caps are now shares of the seats that remain, and the two have 19%. `test_a_coalition_gains_none_of_the_seats_that_its_victims_groups_lose` shows it.
That costs seats where groups are so unequal: 72 of 440 are left, where it was 209. Once the groups have too little allowance left for any cap to hold, they share in proportion to what they have left.

One lying registry of four cannot move the median of the votes, but it could [keep a quarrel out of it](bug-n-disputes-4-a-quarrel-at-two-registries.md).

**Still open.** Groups under their caps gain what their accomplices in other groups put out: from 31% of the dealers to 33% in `test_groups_gain_no_seats_by_what_their_accomplices_in_other_groups_do`, the expected failure.
