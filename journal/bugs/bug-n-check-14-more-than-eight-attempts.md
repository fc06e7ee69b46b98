# N-check-14: a token can have more than eight attempts

**Status: fixed.**

**Found by** the outside check at 35cac83.

**Showed.** In the outside check at 35cac83, six tokens had 9 to 13 accepted attempts, of which at most five ran. The promise D38 says "at most eight for a token". Earlier verdicts called that "held, but".

**Cause.** [The fix of O6](bug-o6-declined-attempts.md) lets 16 attempts go uncounted if a member turned them down before any output. Since [N-check-19](bug-n-check-19-a-lasting-cut.md), those that end as silent before any output are among them.

**Test.** `test_a_token_has_at_most_eight_attempts`, in `tests/bugs/outside/test_costs_of_fixes.py`, is expected to fail.

**Not fixed.** To count them brings O6 back, in which one volunteer used up a paid token. This bug costs askers nothing; an accomplice that declines late can have committees read 24 prompts for one token.
To ask the members before the debit would keep both rules, but adds a step to every attempt. That was not tried.

**An independent review** found that the test fails for this cause, with 12 attempts: it passes once `MAX_DECLINED` is 0.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md), which withdrew the promise that it broke.
