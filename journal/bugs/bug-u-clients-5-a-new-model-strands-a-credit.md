# U-clients-5: after a change of model, the same paused request pays again, or is called bad input

**Status: fixed.**

**Found by** an independent test of b5b473f8.

**Breaks** B9 and D5: asking again goes on with the same credit, "also under a new model".

**Steps.** Two paid questions are paused, since the gateways are. The model changes from `tiny` to `dictionary`. Each is asked again exactly.
(a) 800 bytes by `serve`, with no `max_tokens`, is charged a second time. (b) 1,100 bytes by `ask` exits with 2, and is told to cut its words, which makes a new question.
The script is `finds/clients/u-clients-5_a_new_model_strands_a_paid_question.py`.

**Repeats.** See [the table](../runs/finds-clients.md). The control's amendment keeps the model.

**Cause.** (a) `_usual_max_tokens` in `blindpair/client/completions.py` now gives 150 for 300, and `Query.may_follow` needs the same length. (b) `Query` refuses the words before the paid question is looked for, as in K-41. By reading, a chat that is trimmed to the new model goes as (a).

**Fix.** As for [T-record-4](bug-t-record-4-a-new-model-charged-twice.md), which says what remains.

**Test.** `tests/client/test_paying_once.py`.
