# T-answers-12: hosts promised a pace that their upload limit forbade

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** At 2 Mbit/s, 700 tokens were accepted whole, and failed after 88 s at 651.

**Cause.** That of [T-record-5](bug-t-record-5-admission-ignores-lines.md).

**Fix.** A token takes at least as long as the slowest member's line needs for it, so such an answer is split.

**Test.** `test_an_answer_that_a_line_cannot_carry_in_time_is_split`.
