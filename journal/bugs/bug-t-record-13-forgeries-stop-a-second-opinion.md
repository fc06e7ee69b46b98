# T-record-13: one or two forgeries stop a paid second opinion for ten minutes

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With six colluders among 16 volunteers, 7 of 16 second opinions exited with 1, and a hint of about 590 s.

**Cause.** The halves share the question's three committees, so there is one spare.

**Open.** Two forgers among three committees leave no two honest ones. A fix needs a fourth committee, or must settle for one opinion.
Each would break a promise: of at most three committees, or of two that share no operator. `test_a_second_opinion_outlasts_two_forgeries` is expected to fail.

**Narrowed.** One forgery could stop it too, if the spare shared an operator with the other half. The spare is now drawn clear of both, where the roster allows that. `test_either_opinion_can_use_the_spare` shows it.

**Ended in 0.7.0,** which has [no second opinions](../decisions/no-second-opinions.md).
