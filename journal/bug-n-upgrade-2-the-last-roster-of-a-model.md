# N-upgrade-2: the old model's last roster had no committee

**Showed.** In the outside check, some 40 accepted answers had no committee for 17 s after a change of model, and missed their deadline.
The old model's last roster listed 9 of 29 volunteers, because the rest were restarting. Five of the nine then restarted too, while others came back.

**Cause.** This was the rest of [O5b](bug-o5-f17-a-change-of-model.md). A question under the old model drew only from that roster, which nothing ever replaces. A committee with a member that it lacked stayed broken, even once that member was back.
The record does not point at the other fixes of 0.3.0: the gateways still had every epoch, and the new model's rosters had at least five operators of four groups. Release 0.2.0 was held to the same roster.

**Fix, in both clients.** A committee is whole if its own roster and the newest allow it. If the last roster gives no new committee, the question draws from those that gave it one within the last deadline, less whatever the newest does not allow.
Gateways keep an epoch for two deadlines. The count of three, the four groups and the rule for thin rosters are as before.

**Tests.** `test_an_answer_outlives_a_last_roster_of_its_model_that_has_no_committee`, and a conversation in `vectors.json`. When the whole schedule ran again, at e15d0f4, four of the failed asks had lacked a committee: three second opinions, and one plain question for 3 s. Others were refused the few old pairs that were left.

**What remains.** A question still needs a pair of one of its own epochs whose hosts are both up. New pairs cannot serve the old model.
`tests/bugs/gateway/test_remainders.py::test_an_answer_outlives_every_pair_of_its_epoch` is expected to fail.

**Cost.** None was seen.
