# N-pace-1: a usual answer is admitted on the volunteers' word (open)

**Showed.** While fixing [H7](bug-h7-long-answers-on-a-guess.md). If every pair takes 0.4 s a token though its round trips are short, a quiet gateway accepts 300 tokens, and the answer fails at its deadline. Its token can continue it.
On real processes whose cores other work had taken from the start, all 86 accepted asks failed. That run was not traced, but it looks like the same bug.

**Cause.** Until a third of the pairs have been measured, a gateway trusts that volunteers have time for the seats that they advertise.

**Why it is open.** The rule for long answers would cure it, after the first answer. But one slow dealer can make any pair look slow, so one machine and five tokens could then close a quiet gateway to everyone, cover included.
That is worse than the bug. It was not built.

**Test.** `test_a_usual_answer_is_not_admitted_where_every_pair_is_far_slower_than_it_says`, in `tests/gateway/test_admission.py`, an expected failure.
