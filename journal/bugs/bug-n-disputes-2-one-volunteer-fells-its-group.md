# N-disputes-2: one volunteer can have its whole group suspended

**Status: partly fixed.**

**Found by** an independent review.

**Partly fixed.** An independent review found it. It costs availability, and gives no wrong answer.

**How it shows.** A group falls once `q` of its machines are out, and in a federation of small groups `q` is 4. A usual invitation is for three machines, and a key that was changed in the last minutes may still complain.
So one volunteer can make four false complaints, and put out every honest machine of the group that invited it, for an hour. With only four lending groups, as in the founding guide, that stops the service.

**Cause.** [The rule for groups](bug-d9-quarrels.md) cannot tell a group's made-up machines from those of a volunteer that has betrayed it.

**Considered, and not built.** Counting an operator once would let a group spend any number of machines under one name. Voiding the quarrels of keys that have left would let a cheater escape by changing its key.

**Fix.** An operator falls once it has spent all but one of its group's allowance. Its machines then have no say, and it counts for no more. A host can no longer accuse a dealer of its own group, which cost the group two machines at once.

**Tests.** `test_one_volunteer_cannot_have_the_group_that_invited_it_suspended`, in `bugs/disputes/test_coming_back.py`, and `registry/test_archive.py`.

**Cost.** All of an operator's machines can now be suspended by one quarrel fewer than it takes for its group.

**Still open.** Two volunteers can fell their group, one can fell another small group, and one group can stop a federation of six. `test_one_group_cannot_stop_a_federation_of_six` is the expected failure.
A conflict without a verdict looks the same whichever host, or both dealers, caused it. So four groups that meet in enough of them must all fall, or the guilty one cheats on. That leaves two of six, and a committee needs four.
We worked through two other rules on paper. Charging a group by its victims is as symmetric. Letting a spent group lose every quarrel, in place of falling, lets anyone cheat its machines freely for an hour.

**Another independent review** read the rule for operators, and found nothing further.

**A later one** found that [the caps by remaining seats](bug-n-disputes-1-quarrels-raise-a-share.md) make one false complaint dear, where a few large groups are just under the cap. If two of them lose seats, the others would pass the cap, so all shrink until the small groups make up the difference.
With four groups of 60 and four of 4, one quarrel leaves 140 of 256 dealers for an hour, where it left over three quarters. Nothing stops, and to keep those seats would break the cap, so we left it.
The expected failure is `test_one_quarrel_between_two_large_groups_costs_no_more_than_their_part_of_the_seats`.
