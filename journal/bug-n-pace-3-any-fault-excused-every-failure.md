# N-pace-3: the simulator let any fault excuse every failure

**Showed.** An independent review found 138 failures among 6,650 asks in 2,000 seeds that had all passed. One fault, however slight, excused them, and without one a long answer was excused as too long.

**Cause.** The checker asked whether anything had gone wrong, and not whether an answer was still possible.

**Fix.** `blindpair_lab/simulation/chances.py` works out from the faults for how long each failed ask had a way to an answer ([the rule](../docs/TESTING.md#the-simulator)). Both excuses are gone.
Schedules of long answers gain one short ask, without which [none would now be admitted](bug-h7-long-answers-on-a-guess.md).
The outside check excused nothing, not even 80 s without a gateway. It now reckons in the same way, from the nodes, faults and cuts in its record.

**Test.** `test_an_ask_may_fail_only_if_it_had_no_way_for_long_enough`, in `tests/lab/test_simulation.py`, and its twin in `tests/tools/test_outside_check.py`. On the gateway of 112b46f, the new rule fails seeds 43, 70, 230 and 385 of the first 400, all by H7.

**Result.** At a96863d, 4 of the seeds 610001 to 613000 fail. Of their 10,197 asks, 5,738 were answered, 3,488 refused and 222 failed, of which 23 are O7 and 4 are [N-pace-4](bug-n-pace-4-one-machine-in-all-three.md). The rest hung up. None of the four is fixed:

| Seed | What breaks |
|---|---|
| 612493 | 400 tokens were admitted on the pace of one answer of 16. The pair then slowed to 0.25 s a token, and the answer was 4 tokens short |
| 610324, 612359 | The ledger saved a first debit and lost its replies. The record was closed, but late, probably because the gateway counts from when it heard |
| 611757 | Only one judge convicted a signed lie. The liar was suspended after 20 s, and never evicted |

**Cost.** None in the system.
