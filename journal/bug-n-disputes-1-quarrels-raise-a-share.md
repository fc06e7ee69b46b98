# N-disputes-1: quarrels can raise a coalition's share of the questions

**How it shows.** On paper, four colluding groups of 60 had 37% of the honest machines suspended, and read 14.3% of questions in place of 12.3%. [D9](bug-d9-quarrels.md) has the method, and the attackers who gained nothing.

**Cause.** D9's fix, by which a quarrel suspends all its parties. A coalition that already has all the seats that the draw allows it replaces the machines that it spends, and its victims are not replaced.

**Open.** We found no rule that prevents this and still excludes a cheater in 30 s. D9's fix was kept, so this is part of its cost.

**Test.** `bugs/disputes/test_coming_back.py::test_groups_gain_no_seats_by_trading_made_up_machines_for_honest_ones`, an expected failure.
