# O5, F17, H4: a change of model fails answers, and its five minutes are no bound

**Status: fixed.**

**Found by** the outside check, and independent reviews of the federation and of the project's record and tests, at 58be72e. It was known before, at least in part.

**Showed.** Two runs with a change of model during restarts failed 17 and 28 answers. With no other fault, a token took 0.36 s in place of 0.06. At 1a87b0b the outside check still failed 43 there.

It had four causes.

## Fixed: answers could not get past lost machines (O5b, H4)

**Showed.** With three of 40 volunteers gone, an answer under the old model failed at its deadline.

**Cause.** The shortlist ignored every roster of another model, so none of its three places was ever freed.

**Fix, in both clients.** The newest such roster frees places like any other.

**Tests.** `test_an_answer_under_the_old_model_gets_past_machines...`, `test_an_answer_outlives_three_volunteers_that_leave_at_an_amendment`, and a conversation in `vectors.json`.

**Cost.** None was seen. Only the signed roster frees a place, as before.

An independent review read the fix, and found no hole. The outside check then found one: [N-upgrade-2](bug-n-upgrade-2-the-last-roster-of-a-model.md).

## Fixed: a dearer model took the seats of questions under the earlier one (O5c)

**Showed.** Around a change of model, retries were counted by the ledger and then ended as FULL.

**Cause.** A volunteer cut its seats to the new model's as soon as it had prepared it, and counted every request against those.

**Fix.** It advertises the seats of the model in force, and weighs each request that it holds by that request's own model.
Its advert does so too. Before that, the old model's answers kept nearly every newcomer out for 20 s after the change.

**Test.** `test_a_model_that_is_not_in_force_takes_no_seats`, now with a real volunteer's core, before and after the amendment takes effect. Without the fix it advertises 1 seat of 4, and takes 2 requests of 8.

**Cost.** None was seen.

## Fixed: a restart began the five minutes afresh

**Showed.** A registry that restarted after 200 s adopted the amendment at 500 s.

**Fix.** It notes in its folder since when it has waited, and for which version. It waits for no machine that is draining.
The time runs from when it has the amendment's files. A registry that loses the note, or whose clock goes back past it, counts afresh.

An independent review found that one volunteer could still hold an amendment for ten minutes, if it came during the wait for another. Its wait now runs meanwhile, from when it is heard of.
The wait was also the whole five minutes, which left the roster no time. It is now 285 s. The last test in `tests/bugs/outside/test_change_of_model.py` shows both.

**Tests.** `test_a_registry_adopts_an_amendment_within_five_minutes[restarted]`, `test_no_amendment_waits_for_a_machine_that_is_leaving`.

## Fixed: preparing starved the answers (O5a, F17)

**Causes.**

- Preparing took three quarters of the lent processor, out of the answers' budget.
- Most of its 8 s were our own doing. It was paced by a profiling hook, which ran at every call, and the collector walked the growing scripts again and again. Without both, `dictionary` takes 2.1 s.
- Its thread could not be stopped. A volunteer that was restarting could not exit until it had finished, so few were in service.

**Fix.** Recording calls `pause()` at points of its own (`base/pauses.py`). There `volunteer/preparing.py` rests, or stops if nobody waits for the result.
Preparing takes what the answers leave, and at least 18% of what is lent. Once those that were under way have ended, it takes at least a third. Meanwhile the volunteer offers newcomers two thirds of its seats, and retries all of them.
With 18% throughout, the amendment took 57 and 68 s in the outside check, which allows 75.

**Tests.** `test_preparing_a_model_leaves_answers_their_processor_time`, where answers kept 25% of their pace and now keep over 80%, and `tests/volunteer/test_change_of_model.py`.

**The first case again.** The outside check's act `upgrade`, at `--cores 0.25 --rate 4 --burst 20`, once for each row. The third has 20 of the 49 volunteers taken away, as the whole schedule has by then.

| | Volunteers | Answered | Refused | Accepted and failed | In force after | The checker |
|---|---|---|---|---|---|---|
| 112b46f | 49 | 278 | 270 | 0 | 44 s | nothing that was asked for 45 s was answered |
| With 19% throughout, before O8's fix | 49 | 457 | 74 | 3, all halves of O8 | 69 s | those halves |
| With both shares and O8's fix, before the advert weighed by model | 29 | 374 | 161 | 0 | 52 s | no finding |
| As it is | 49 | 466 | 64 | 0 | 56 s | only that its own command to retire a key failed, which ffc7530 addresses |

The refusals are not alike: the longer the dearer model is in force, the more are refused.

**Cost.** A busy federation takes longer to change its model. Garbage that has cycles is not collected while a model is recorded.

### Attempts that failed

Preparing only from unspent budget was tried at 58be72e. It kept the pace, but took so long that the next amendment overtook it.

**Tried again, and not kept.** Preparing took what answers left of its share, but at least 15% of what is lent, and its whole share after 150 s.
Ten real volunteers at `--cores 0.25` changed from `tiny` to `dictionary` under 0.8 asks a second, once each way, on a crowded machine:

| | Output tokens in 10 s, while preparing | Refused | Failed | Longest answers (p99) | In force after |
|---|---|---|---|---|---|
| As it was | 680 to 840 | 14 of 69 | 0 | 45 s | 49 s |
| The trial | 1,300 to 2,600 | 0 of 135 | 0 | 17 s | 126 s |

That is within the five minutes. But the outside check allows an amendment 75 s, and its next one follows after 70 s, so there the model would again never change.
No pacing could meet both while `dictionary` took 8 s, which is nearly half of what a quarter of a core gives in 70 s.
