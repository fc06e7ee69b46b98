# H7, K(f): long answers were accepted on a guess, charged, and failed with no fault

**Status: fixed.**

**Found by** an independent review of the project's record and tests at 58be72e. It was known before, at least in part.

**Showed.** Of 40 schedules with answers over 300 tokens and no fault, 26 had such a failure. Seed 402209 had been excused, and not cured.

**Cause.** Until a third of the pairs had a recent measurement, `gateway/pace.py` guessed the pace from round trips alone. That is every ordinary day.

**Fix.** Volunteers size their seats for answers of 300 tokens, so a guess admits no more than that. A longer answer must also fit a second estimate, which is never a guess: the median of the running attempts and of the last nine that ended, scaled to the load.
It does not expire, so a quiet day refuses nothing, but a change of model clears it. An answer that ends within one span now counts too.
A gateway that has measured nothing keeps a long ask waiting for 15 s, and then says that 300 tokens would fit. Cover asks each gateway a usual question as soon as it appears, so a new network opens by itself.

**Test.** `tests/bugs/gateway/test_long_answers.py`, one in `test_request.py` beside it, two in `tests/bugs/history/test_known_gateway.py`, and four in `tests/gateway/test_admission.py`.

**What a measurement cannot show.** Seed 612493 admitted long answers on a spurt of 16 tokens, at twice the pair's lasting speed. Since an independent review, a pace that was seen for less than a span counts one and a half times, and `test_a_spurt_of_16_tokens...` shows it.
So a gateway that has seen only very short answers admits shorter long ones. The pairs that were measured may still be faster than the others, which is part of [N-pace-1](bug-n-pace-1-usual-answers-on-trust.md).

**Cost.** Without cover, a new gateway refuses long answers until somebody asks for a shorter one. After a slow spell it refuses them until five faster attempts have ended.
A slow machine and its client can bring that about on a quiet day, for five tokens. While its attempts run, it can [bar usual answers too](bug-n-pace-6-one-dealer-slows-the-median.md).
