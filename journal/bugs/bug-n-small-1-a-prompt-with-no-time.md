# N-small-1: a prompt that is given no time

**Status: fixed.**

**Found by** a benchmark whose pair ended as abandoned, and traced by [an independent review](../runs/attacking-the-lots.md).

**Cause.** In `small` every position of the prompt climbs the layers, and one row fills a chunk. So the rows run one at a time, at 14 exchanges a byte. For 600 bytes that is 8,950 exchanges, or 90 s at a round trip of 20 ms.
A gateway allows any prompt 4 s, and so accepts the question. After 15 s without a token it takes the attempt for stalled, and has it begin again elsewhere.

| Prompt and answer, on a crowded machine, once each | 0.4.0 | Now |
|---|---|---|
| 40 + 16, with no delay and at 20 ms | answered | answered alike |
| 250 + 16 and 600 + 16, at 20 ms | failed at the deadline | failed at the deadline |
| 600 + 100, with no delay | failed at the deadline | answered in 87 s |

**Fix.** [Admission knows a prompt's exchanges and computing](../decisions/what-a-job-needs.md). So do the wait for a first token, and the gain of a move. What cannot finish is refused for free, with a prompt's length that can. Many rows in one step would save the round trips, but not the 9 core-seconds that each host spends on such a prompt.

**Tests.** `test_a_deep_model_is_given_time_for_each_byte_of_the_prompt` and `tests/mpc/test_sizes.py`. They replace one that asked every prompt to fit in 4 s. It was not run again on a real network of `small`.
