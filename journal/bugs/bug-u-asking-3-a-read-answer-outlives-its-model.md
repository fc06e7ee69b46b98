# U-asking-3: after a change of model, `serve` gives an answer that was already read, from the old model

**Status: fixed.**

**Found by** an independent test of dc0d8943.

**Promise.** An answer equals the reference's for its prompt, seed and model. This is what remains of T-clients-2.

**Steps.** Send `serve` a request with `model: "tiny"` and a seed, and read all of the reply. Amend the model from `tiny` to `tiny-0.4`, or back: both are named `tiny`. Send the same request. The reply has status 200, the name of the model in force, and the old model's text. Only its field `blindpair` says so. The script is `journal/finds/asking/u-asking-3_a_read_answer_outlives_its_model.py`.

**Repeats and control.** Without the first request, the reply has the new model's text.

**Cause.** `Endpoint._complete` in `client/endpoint.py` has the agent keep every answer that has a seed, read or not, and prefers `Ready.kept` to the rules in force. By reading, a request that names no model meets the same, and each repeat renews the hour.

**Fix.** An answer that any of its readers took whole is kept only while its model is in force. One that it never took is still given to the very same request, with a warning, even if the new model has the old name: it is paid for, and unread.

**Test.** `test_a_reply_that_was_read_is_not_given_again_under_a_new_model_of_its_name`, in `tests/client/test_serve_truly.py`.
