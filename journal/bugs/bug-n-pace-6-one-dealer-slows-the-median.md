# N-pace-6: one slow dealer and a few tokens closed a quiet gateway

**Status: fixed.**

**Found by** an independent review.

**Showed.** In an independent review, in the rehearsal. One dealer took 1 s a token, and a client named it beside several pairs. Every newcomer was then refused, as busy or too long.
That took two tokens among 8 volunteers, three among 24 and five among 48. It is the same at 112b46f. The refusals are free.

**Cause.** Admission goes by the median of the pairs at work, made up to a third of all. On a quiet day a sixth of the pairs are most of those, and a client may name any dealer for any pair.

**Fix.** A pair's measurement keeps the machines that took part in all of its slower attempts. If one machine is in the median and in everything slower, the gateway goes on to the first measurement without it, or else to its guess.
So a single answer without that machine is enough to show that the whole network is slow.

**Rejected.** Giving the pairs that share a machine one say, and making up the rest with guesses. In a small network nearly any two committees share one, so it would seldom have a pace, which widens [N-pace-1](bug-n-pace-1-usual-answers-on-trust.md), and there the askers pay.

**Tests.** `test_one_slow_dealer_and_five_tokens...` and `test_one_answer_without_that_dealer...`, in `tests/gateway/test_admission.py`.

**Cost.** A gateway goes by its guess for as long as all that it has measured share a machine. Where all are slow, it may thus admit an answer or two more on trust.

**Still open,** as `test_nor_does_one_among_four_pairs...` shows for the first two.

- With four pairs or fewer the rule is off, since honest committees there mostly share a machine.
- Two slow dealers second each other. To count by group would leave a federation of four lenders with no pace at all.
- By reading, long answers still go by all that was measured, so one dealer can have them refused; and one that stalls beside most of the pairs still counts as silence.

**An independent review** read the rule, and found no further remainder.

**Fixed in 0.5.0** by [admission by the committee](../decisions/admission-by-the-committee.md). No committee is judged by another's pace any more, and a host's timing leaves out its waits for dealers. Both tests pass unchanged.
