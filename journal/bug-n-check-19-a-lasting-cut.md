# N-check-19: a lasting cut between a few volunteers fails answers, and used up their tokens

**Found by** an independent review of the servers under faults at c716e7f.

**Showed.** Some honest volunteers could not reach each other for 130 s, while all reached the registries and the gateway. An accepted question had eight attempts on its three committees, each ended as silent after 6 s, and its token then bought no more.
In a run with no other fault, 16 of 208 asks were accepted and failed, at least five tokens were used up, and two questions were charged twice.

**Cause.** A link that never comes up leads to no complaint, so the roster does not part the couple, and the question keeps its committees. A token avoids a committee after three failures, and three times three is more than its eight attempts.

**Fix, of the token alone.** An attempt that a member ends as silent, before either host has signed any output, counts as declined. The meter forgives 16 of those. Its committee is still avoided after three.

**Test.** `tests/bugs/gateway/test_lasting_cut.py` fails without the fix. The run on real processes was not repeated.

**Cost.** More attempts fall under [N-check-14](../README.md#known-issues), and their committees may have read the prompt without pay. A cheat gains nothing, since its accomplice could already say that it declined.

**What remains,** as an expected failure. The answer still fails, since the roster does not part such couples. The token then avoids all three committees, even if the cut heals, until they leave the question's list after ten minutes. Attempts that made some output before they fell silent still count towards the eight.
