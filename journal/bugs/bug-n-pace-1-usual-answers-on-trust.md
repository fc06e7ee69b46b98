# N-pace-1: a usual answer is admitted on the volunteers' word

**Status: fixed.**

**Found by** the maintainers, while fixing H7.

**Showed.** While fixing [H7](bug-h7-long-answers-on-a-guess.md). If every pair takes 0.4 s a token though its round trips are short, a quiet gateway accepts 300 tokens, and the answer fails at its deadline. Its token can continue it.
On real processes whose cores other work had taken from the start, all 86 accepted asks failed. That run was not traced, but it looks like the same bug.

**Cause.** Until a third of the pairs have been measured, a gateway trusts that volunteers have time for the seats that they advertise.

An independent review then reproduced that in the rehearsal. With 30 tokens a second in all, no prompt was ever read, so nothing was ever measured: 111 asks were accepted in two minutes, and all failed.

**Fix, in part.** Once most pairs have stalled before any measurement, the guess is belied. The gateway then admits only up to one attempt for each pair and one more, until it has a pace or an answer finishes.
The same run accepts 43. Of those, 38 fail, all asked in the first 20 s. With 50 to 100 tokens a second a measurement comes by then anyway, and 26 to 62 still fail.

**Open.** What is admitted before there is any evidence. Likewise a long answer, if the few pairs that were measured are faster than its own.

| Tried or considered | Why not |
|---|---|
| Count a stalled prompt as a measurement | Tried: 36 failed. But the same pace decides whether a stalled attempt moves, so one frozen machine could have kept two from moving |
| Apply the rule for long answers to all | Its pace never expires, so [one slow dealer](bug-n-pace-6-one-dealer-slows-the-median.md) could close a gateway for good, cover included |
| Admit few until the first measurement | It would cure the first 20 s, and hold back every burst on a quiet day. Not built |

**Tests.** `test_a_network_that_is_starved_from_its_start_stops_taking_questions`, in `tests/gateway/test_surge.py`. What is open has two expected failures in `tests/gateway/test_admission.py`.

**Cost.** After such a stall, newcomers beyond that number are refused as busy.

**Fixed in 0.5.0** by [admission by the committee](../decisions/admission-by-the-committee.md). A host now promises the pace that it has timed, and while idle that of its usual ping and of a token that it computed alone. Both tests pass, with stand-ins that promise their true pace; `tests/volunteer/test_pace.py` shows that real hosts do. If both hosts lie, the question that drew them is moved, and fails only if all three of its pairs lie. A machine that is starved while idle is noticed about 4 s after its first work, where that took 20.
