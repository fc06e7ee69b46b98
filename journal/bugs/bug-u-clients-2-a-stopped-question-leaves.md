# U-clients-2: a question leaves after Stop and clear, and is charged

**Status: fixed.**

**Found by** an independent test of b5b473f8.

**Breaks** D48, and the guide: "Stop and clear erases the question".

**Steps.** The line is down: the relays are paused. Press Ask, and 3 s later Stop and clear. The line comes back 8 s after that. The words that she withdrew then go to a committee, and her group is charged.
The script is `finds/clients/u-clients-2_a_stopped_question_leaves.py`.

**Repeats.** See [the table](../runs/finds-clients.md). The control presses the button during the wait before sending.

**Cause.** `Visit.ask` in `web/src/page/visit.ts` looks at `cancelled` for the last time before `#send`. `Client.ask` cannot be cancelled, so a question that no gateway has heard of goes on asking for 25 s.

**Fix.** Until a question is accepted, the page decides before each poll whether it may still go. The polls go on either way. If its ticket had just left, it may be charged all the same, and the same words then go on with that credit.

**Test.** `test_a_question_that_is_cleared_while_the_line_is_down_never_leaves`, in `tests/web/test_slips.py`.
