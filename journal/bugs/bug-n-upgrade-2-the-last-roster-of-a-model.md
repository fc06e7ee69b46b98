# N-upgrade-2: the old model's last roster had no committee

**Status: fixed.**

**Found by** the outside check.

**Showed.** In the outside check, some 40 accepted answers had no committee for 17 s after a change of model, and missed their deadline.
The old model's last roster listed 9 of 29 volunteers, because the rest were restarting. Five of the nine then restarted too, while others came back.

**Cause.** This was the rest of [O5b](bug-o5-f17-a-change-of-model.md). A question under the old model drew only from that roster, which nothing ever replaces. A committee with a member that it lacked stayed broken, even once that member was back.
The record does not point at the other fixes of 0.3.0: the gateways still had every epoch, and the new model's rosters had at least five operators of four groups. Release 0.2.0 was held to the same roster.

**A first fix was too little.** The question drew from any of its own recent rosters, less whatever the newest did not allow. It still needed an old pair whose hosts were both up.
At e15d0f4 four failed asks had lacked a committee, and others were refused the few old pairs that were left.

**Fix, in both clients.** A question always draws from the newest roster, and keeps its model. Gateways, volunteers and judges share one rule, `Directory.config_of_model`: an epoch runs its own model, and that of any earlier epoch that is still kept.
So the old model is served exactly as long as before, two deadlines. The first fix and `Roster.within` are deleted. The count of three, the four groups and the rule for thin rosters are as before.
A gateway that does not know the model says `OLD_EPOCH`, which costs no token.

**Tests.** `test_an_answer_outlives_every_pair_of_its_epoch`, `test_an_answer_outlives_a_last_roster_of_its_model_that_has_no_committee`, `test_a_later_epoch_runs_the_earlier_model...`, `test_judges_convict_a_cheater_on_the_model_before_its_epochs`, and a conversation in `vectors.json`.

**Cost.** A change of protocol: a manifest's epoch no longer settles its model.

**An independent review** found that this refusal was not remembered. A gateway that learnt of the earlier model's roster later then charged for a relay's copy. It is now remembered like any other (`test_nor_is_one_that_was_refused_for_its_model_once_that_is_known`).
On paper it found no way to a mixed answer, or to a lie that judges could have heard before and now cannot.
