# N-pace-6: one slow dealer and a few tokens close a quiet gateway (open)

**Showed.** In an independent review, in the rehearsal. One dealer took 1 s a token, and a client named it beside several pairs. Every newcomer was then refused, as busy or too long.
That took two tokens among 8 volunteers, three among 24 and five among 48. It is the same at 112b46f. The refusals are free.

**Cause.** Admission goes by the median of the pairs at work, made up to a third of all. On a quiet day a sixth of the pairs are most of those, and a client may name any dealer for any pair.

**Why it is open.** The pairs that share one machine should have one say. But in a small network nearly any two committees share one, so it would seldom have a pace, which widens [N-pace-1](bug-n-pace-1-usual-answers-on-trust.md), and there the askers pay.
The pace for long answers and the count of silent pairs would need the same rule. It was not built.

**Test.** `test_one_slow_dealer_and_five_tokens_close_a_quiet_gateway_to_nobody`, in `tests/gateway/test_admission.py`, an expected failure.
