# U-asking-2: asking again while the first stream is still held costs a second credit

**Status: fixed.**

**Found by** an independent test of cd12cdb8.

**Promise.** A question that has left is paid for, and asking again with its seed gets its answer. A program that follows 0.5.0's guide keeps working.

**Steps.** A retry loop has `pieces = network.stream(question, seed=12)`. Its own code fails on the first piece, and it goes round again. Two credits are spent. The script is `journal/finds/asking/u-asking-2_a_held_stream_pays_again.py`.

**Repeats and control.** If it closes the first stream, no second credit is spent. Under the library and agent of 0.5.0 the same program spends one.

**Cause.** The variable still holds the first stream when the second is asked for, so the first line is open. `Agent._kept_for` in `client/agent.py` looks only at answers whose line has closed. In 0.5.0 a later question let the earlier stream go.

**Fix.** With a seed there is only one answer. So once a question has left, the same one shares its answer, even while another reader has it open. It costs nothing.

**Test.** `test_a_retry_pays_nothing_although_the_first_stream_is_still_held`, in `tests/client/test_shared_connection.py`.
