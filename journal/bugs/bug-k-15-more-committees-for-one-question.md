# K-15: a gateway's accomplices can buy one chosen question more committees, at a seat each, beyond the published odds

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** A gateway's accomplices can buy one chosen question more committees, at a seat each, beyond the published odds.

**Cause.** A committee that the roster breaks up does not count among the three.

**Open.** No fix has been run. `test_members_that_leave_the_roster_buy_a_question_no_more_committees`, in `tests/bugs/test_open_committees.py`, is expected to fail, and shows it.
