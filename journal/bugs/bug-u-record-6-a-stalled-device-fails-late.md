# U-record-6: a stalled device reports its failure late

**Status: open.**

**Found by** [the recorded runs](../runs/the-named-runs-of-0-7-0.md), in the flood of spent tokens.

**How it shows.** One process has about 600 sessions, and most of their asks wait out the deadline. Twelve ended 90.0 to 90.3 s after they were sent, and one of those over 90 s after its acceptance. They were a thief's, but the deadline is the real client's.

**Cause.** Only the device ends a try. It did so after 89.5 s, and that process's timers ran late.

| Tried | Result |
|---|---|
| End every try at 89 s | A client that comes back to a whole answer after 82 s failed, in `tests/gateway/test_deaths.py`. Undone |
| End it at 88.5 s, and grant one more poll only if output came in the last two | Kept, in both clients. The median of 530 such ends is 88.7 s. But 11 still took up to 90.4 s, all within two seconds in which the cores had 2% of their time idle |

**Open.** Any margin loses to a longer stall, and each second of it is taken from every answer.

**Test.** `test_a_device_that_stalls_for_3_s_still_reports_its_failure_in_time`, in `tests/client/test_admission_and_deadline.py`, is expected to fail. The first test of that file holds the margin.
