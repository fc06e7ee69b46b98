# N-check-9: after a change to a cheaper model, volunteers offered seats that they then refused

**Status: fixed.**

**Found by** the outside check at c2b7ba7.

**Showed.** In the outside check's whole schedule, at c2b7ba7, the model went back from `dictionary` to `tiny`. In the next 50 s, 264 attempts were counted by the ledger and then ended by a member, nearly all as FULL.
Two accepted asks under the earlier model failed at their deadlines. One had been turned away 11 times, and had no output.

**Cause.** Since [the fix of O5](bug-o5-f17-a-change-of-model.md), an advert weighed a request by its own model, but never as more than one seat (`Advertiser._weight`). `has_room_for` had no such ceiling.
So a volunteer with four answers under `dictionary` was full, and offered eight seats of its twelve.

**Fix.** The ceiling is gone, so both weigh alike.

**Test.** `test_a_volunteer_that_is_full_of_a_dearer_models_answers_offers_no_seats`, in `tests/bugs/outside/test_lent_cores.py`.

**Cost.** Newcomers are refused, with a hint, where they used to be admitted and then turned away.

**An independent review** read the fix, and found no offer that can go negative and no division by zero.
