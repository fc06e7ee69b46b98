# T-record-8: after a change of model, one operator served both halves of a second opinion

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Some machines were in both tokens' records. No answer was wrong.

**Cause.** A change of model made new requests, which had forgotten who had served them.

**Fix.** Each new request inherits who has served its token.

**Test.** `test_a_change_of_model_lets_no_operator_serve_both_halves`, in `tests/client/test_stranded_opinion.py`.

**Cost.** Among about eight operators, such a question can now be stranded like any other (N-clients-8).
