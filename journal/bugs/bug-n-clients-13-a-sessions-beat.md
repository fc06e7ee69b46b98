# N-clients-13: a session's fraction of the second tied its questions together

**Status: fixed.**

**Found by** the work on N-clients-12. By reading, 0.5.0 had it too.

**How it showed.** On a simulated clock, twenty questions of one agent, a minute apart, all reached their gateway at the same fraction of the second. A quiet day has about 1,000 questions an hour, so a few milliseconds pick them out. The page's follow-up questions did the same.

**Cause.** A session kept exactly to its period, for up to an hour.

**Fix.** Every session of both clients, cover too, draws a new pace at each multiple of 20 periods in Unix time (`client/drift.py`). One such stretch moves its polls by up to half a period either way, evenly. What the polls hold has no say.

**Tests.** `test_a_sessions_questions_do_not_keep_to_one_fraction_of_the_second`, in `tests/client/test_leaving.py`, fails without it. `web/test/drift.test.ts` has the page's draw. The browser's test of a steady beat keeps its limits, and now has every draw come out as no drift.

**Cost.** A period is up to 25 ms longer or shorter. By arithmetic, under one retry in a hundred may therefore leave a batch apart from the others of its loss.
