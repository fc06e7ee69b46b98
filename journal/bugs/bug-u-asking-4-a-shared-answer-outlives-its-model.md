# U-asking-4: an answer that a retry has read whole is given again after a change of model

**Status: fixed.**

**Found by** an independent test of ab1398f9.

**Promise.** An answer equals the reference's for its prompt, seed and model.

**Steps.** A program reads one piece of a stream with a seed, asks the same again into the same variable, and reads all of that. The model is amended. The same question then gets the old model's text, with a warning that it is the answer that was paid for. The script is `journal/finds/asking/u-asking-4_a_shared_answer_outlives_its_model.py`.

**Repeats and control.** It showed in 2 runs of 2. With no first try, the text is the new model's.

**Cause.** Since the fix of U-asking-2, two readers share one answer. In `Agent._obey` of `client/agent.py`, the dropped one's `ENOUGH` leaves it among the unread, and the other's `RECEIPT` does not take it out.

**Fix.** An answer remembers the last word of every reader. If any had it whole, it ends with its model. It costs nothing.

**Test.** `test_an_answer_that_any_reader_had_whole_does_not_outlive_its_model`, in `tests/client/test_shared_connection.py`.
