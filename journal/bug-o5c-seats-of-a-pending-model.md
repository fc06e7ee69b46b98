# O5c: a dearer model took the seats of questions under the earlier one

**Showed.** Around a change of model, retries were counted by the ledger and then ended as FULL.

**Cause.** A volunteer cut its seats to the new model's as soon as it had prepared it, and counted every request against those.

**Fix.** It advertises the seats of the model in force, and weighs each request that it holds by that request's own model.

**Test.** `test_a_model_that_is_not_in_force_takes_no_seats`, now with a real volunteer's core, before and after the amendment takes effect. Without the fix it advertises 1 seat of 4, and takes 2 requests of 8.

**Cost.** None was seen.
