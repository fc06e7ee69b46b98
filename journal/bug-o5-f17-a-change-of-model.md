# O5, F17, H4: a change of model fails answers, and its five minutes are no bound

**Showed.** Two runs with a change of model during restarts failed 17 and 28 answers. With no other fault, a token took 0.36 s in place of 0.06. At 1a87b0b the outside check still failed 43 there.

It has four causes, of which two are fixed.

## Fixed: answers could not get past lost machines (O5b, H4)

**Showed.** With three of 40 volunteers gone, an answer under the old model failed at its deadline.

**Cause.** The shortlist ignored every roster of another model, so none of its three places was ever freed.

**Fix, in both clients.** The newest such roster frees places like any other. New committees come from the old epoch, less whatever the new roster does not allow (`Roster.within`).

**Tests.** `test_an_answer_under_the_old_model_gets_past_machines...`, `test_an_answer_outlives_three_volunteers_that_leave_at_an_amendment`, and a conversation in `vectors.json`.

**Cost.** None was seen. Only the signed roster frees a place, as before.

An independent review read the fix, and found no hole. The outside check then found one: [N-upgrade-2](bug-n-upgrade-2-the-last-roster-of-a-model.md).

## Fixed: a dearer model took the seats of questions under the earlier one (O5c)

**Showed.** Around a change of model, retries were counted by the ledger and then ended as FULL.

**Cause.** A volunteer cut its seats to the new model's as soon as it had prepared it, and counted every request against those.

**Fix.** It advertises the seats of the model in force, and weighs each request that it holds by that request's own model.

**Test.** `test_a_model_that_is_not_in_force_takes_no_seats`, now with a real volunteer's core, before and after the amendment takes effect. Without the fix it advertises 1 seat of 4, and takes 2 requests of 8.

**Cost.** None was seen.

## Open: preparing slows answers, and the five minutes

**Causes.**

- O5a, F17. Preparing takes three quarters of the lent processor, out of the answers' budget (`volunteer/node.py`).
- A registry counts its five minutes' wait for unready machines in memory, and so afresh at each restart (`registry/node.py`).

**Test.** In `tests/bugs/outside/test_change_of_model.py`, answers keep 25% of their pace, and a registry that restarts after 200 s adopts the amendment at 500 s.

**Suggested.** Save when the amendment was first seen, and prepare on a few idle volunteers at a time.
Preparing only from unspent budget was tried at 58be72e. It kept the pace, but took so long that the next amendment overtook it.

**Tried again, and not kept.** Preparing took what answers left of its share, but at least 15% of what is lent, and its whole share after 150 s.
Ten real volunteers at `--cores 0.25` changed from `tiny` to `dictionary` under 0.8 asks a second, once each way, on a crowded machine:

| | Output tokens in 10 s, while preparing | Refused | Failed | Longest answers (p99) | In force after |
|---|---|---|---|---|---|
| As it is | 680 to 840 | 14 of 69 | 0 | 45 s | 49 s |
| The trial | 1,300 to 2,600 | 0 of 135 | 0 | 17 s | 126 s |

That is within the five minutes. But the outside check allows an amendment 75 s, and its next one follows after 70 s, so there the model would again never change.
No pacing can meet both: `dictionary` takes some 8 s of the processor, which is nearly half of what a quarter of a core gives in 70 s.
By reading, the trial also needs a rule for a preparation that is overtaken: its thread cannot be stopped, and keeps the lock that the next amendment's waits for.
