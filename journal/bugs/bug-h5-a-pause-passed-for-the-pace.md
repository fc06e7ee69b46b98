# H5: an idle gateway refused for 30 s after one pause

**Status: fixed.**

**Found by** an independent review of the project's record and tests at 58be72e.

**How it showed.** Volunteers paused for 4 s near the end of some answers. Fifteen seconds after all had finished, the idle gateway said that only 32 tokens would finish in time. Tests on real processes met this by chance, just after a burst.

**Cause.** A pair's pace was that of its latest span. While the pair works, the next span corrects a pause. An idle pair has no next span, and the gateway refused the very work that would have measured it again.

**Fix.** Of an idle pair, a gateway remembers only the better of its last two spans, and nothing if there was only one (`gateway/pace.py`).

**Test.** `tests/bugs/history/test_known_gateway.py::test_an_idle_network_takes_questions_again_after_one_pause`.

**Cost.** An answer that ends within two spans now teaches an idle gateway nothing, so it admits on a guess a little more often (H7).

**Tried, and undone.** We also let an idle gateway believe that less load is faster, so that a slow burst could not close it either. But it cannot tell that from pairs that are simply slow, and `test_pace_is_learnt_from_answers_and_forgotten_again` then accepted an answer that could not finish.
So a pace that two spans confirm still stands for 30 s. A refusal with a hint is the lesser harm.

**An independent review** took this fix out to see whether it caused [N-credit-4](bug-n-credit-4-moved-to-slower-pairs.md). It did not.
