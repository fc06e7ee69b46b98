# U-clients-3: after a sleep, the page sends its question with the first polls

**Status: fixed.**

**Found by** an independent test of b5b473f8.

**Breaks** D62 and D22. A relay sees the polls begin again, and a question sets off within seconds. That is `--now`, unasked.

**Steps.** Ask, with "Take longer, to hide me better" ticked. While the page waits, freeze the browser for 122 s. On waking it sends at once.
The script is `finds/clients/u-clients-3_a_question_leaves_on_waking.py`. It stops the browser's processes; no real machine was suspended.

**Repeats.** See [the table](../runs/finds-clients.md). The control freezes nothing.

**Cause.** `#drawFor` in `web/src/page/visit.ts` waits by the wall clock, so time in which no poll left counts as hiding. The page has nothing like `_notice_break` of `blindpair/client/poller.py`. By reading, an outage does the same, as in T-clients-9.

**Fix.** After 10 s with no reply, by a clock that counts sleep, a poll carries no question that has yet to leave. The next reply then starts the hiding wait anew, as a session's start does. So it is after an outage too. That alone still let the page say "sending" for a moment on waking, which the script takes for the question's leaving. So the wait notices a sleep itself.

**Cost.** Up to two minutes more after such a break, on a quiet day, for one who takes time.

**Test.** `test_after_a_sleep_a_question_waits_anew`, and the same after an outage, in `tests/web/test_out_of_view.py`.
