# N-clients-12: a gateway can tell that questions which share a session are one asker's

**Status: partly fixed.**

**Found by** an independent test of 0.6.0 before its release.

Since [T-clients-20's fix](bug-t-clients-20-a-second-question-dated-the-first.md), questions that one client asks at once take turns in one session's polls, so that a relay cannot date them. A gateway sees those turns, and so can tie up to three questions to each other, though not to an address.

**Fix.** Questions that hide go one at a time, and one that has queued pauses for 40 to 100 polls. That is of use only with [N-clients-13's fix](bug-n-clients-13-a-sessions-beat.md). [The decision](../decisions/one-question-at-a-time.md) has the options and the cost.

**Test.** `test_a_gateway_sees_no_two_questions_take_turns_or_follow_closely`, in `tests/client/test_leaving.py`, fails without it.

**What remains.** A question with `--now` cannot wait. So it must share the polls, which the gateway sees, or add to them, which tells the relay that a hidden question is under way. It shares them. `test_nor_does_it_if_one_is_hurried` is expected to fail.
