# H4 and O5b: after a change of model, an answer could not get past lost machines

**Showed.** With three of 40 volunteers gone, an answer under the old model failed at its deadline.

**Cause.** The shortlist ignored every roster of another model, so none of its three places was ever freed.

**Fix, in both clients.** The newest such roster frees places like any other. New committees come from the old epoch, less whatever the new roster does not allow (`Roster.within`).

**Tests.** `test_an_answer_under_the_old_model_gets_past_machines...`, `test_an_answer_outlives_three_volunteers_that_leave_at_an_amendment`, and a conversation in `vectors.json`.

**Cost.** None was seen. Only the signed roster frees a place, as before.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
