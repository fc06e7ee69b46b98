# H7, K(f): long answers are accepted on a guess, charged, and fail with no fault

**Showed.** Of 40 schedules with answers over 300 tokens and no fault, 26 had such a failure. Seed 402209 had been excused, and not cured.

**Cause.** Until a third of the pairs have a recent measurement, `gateway/pace.py` guesses the pace from round trips alone.

**Test.** `tests/bugs/gateway/test_long_answers.py`, one in `test_request.py` beside it, and two in `tests/bugs/history/test_known_gateway.py`.

**Open.** Not reached. Suggested: beyond 300 tokens, go by the median of whatever was measured in 120 s, and admit nothing longer without one. Then remove the simulator's excuses.
