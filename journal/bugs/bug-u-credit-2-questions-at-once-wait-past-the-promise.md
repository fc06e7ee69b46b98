# U-credit-2: questions that are asked at once wait for longer than the guide and their notes say

**Status: fixed.**

**Found by** an independent test of 611b9ff3.

**Promise.** By `docs/guides/asking.md`, a second question waits for up to three minutes, and its asker is told for how long.

**Steps.** Sixteen threads ask at once, with the default options. After 270 s, two still waited in one run and six in the other. One of them had been told 33 s, and later that it was waiting for an earlier question. The script is `finds/credit/u-credit-2_questions_at_once_wait_without_bound.py`.

**Repeats.** 2 of 2. A single question is in time. The machine was busy, so the counts may be high, but the wait grows with the queue at any pace. By reading, 0.5.0 gave each its own session.

**Cause.** Questions take turns (`client/departure.py`), and each sits out its own random wait while it holds the turn. That left the session idle for up to a minute, with others ready.

**Fix.** 7d611b12, which caused it, was undone before any release.
