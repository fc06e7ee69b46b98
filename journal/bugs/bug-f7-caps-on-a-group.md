# F7: one group could enrol any number of services, and overfill the roster

**Status: partly fixed.**

**Found by** an independent review of the federation at 58be72e. It was known before, at least in part.

**How it showed.** One group enrolled 500 issuers or relays. 3,500 volunteers with a padded `url` made a roster of 4.39 MB, which nobody could download. A sole mirror had the draw repeated by coming back under a new key.

**Cause.** A group signs its own `machine_limit`, and only `group accept` kept it to 16. Lengths were bounded in characters. Any role that had no machine in service called for a new epoch.

**Fix.** A registry hears, and a listing holds, at most four machines of a group in each role but the volunteer's. A volunteer has no URL or gateway's key, and addresses and URLs are ASCII.
A listing's machines fill at most half of a download; past that, the groups that fill most of it lose volunteers. A mirror serves without being listed, so it calls for no epoch. Clients choose a group first, which is part of [C5's fix](bug-c5-one-relay-marks-an-asker.md).

**Tests.** `registry/test_one_group.py`, where `test_the_only_gateway...` is expected to fail, and `registry/test_caps.py`.

**Cost.** A fifth gateway needs another group. A restarted mirror is missing from the roster, and so from the status, until the next epoch.

**An independent review** found that any lending group can still have the draw repeated, by enrolling made-up volunteers that number a quarter of the roster. Machines keep 32 epochs, so by our reading it could have a question's roster dropped within a minute, before a dispute is heard.
Ignoring one group's newcomers would not be enough: it can hold a quarter of the pairs, and withdraw them.

**No roster is dropped early any more.** After 24 epochs within two deadlines, registries cut an epoch short only once it is a third of a deadline old. So 32 never fit into the time for which a dispute needs its roster (`test_repeated_draws_drop_no_roster...`).
While a group keeps that up, a real loss waits up to 30 s for its new epoch.

A second independent review checked the spacing on paper, and found no roster that is dropped early.

**Fewer draws.** One group's volunteers count for at most half of an upheaval, so made-up ones end no epoch, unless four or fewer are listed. And each registry notes whose machines were behind most of the changes for which it wanted an epoch.
After two such epochs in five minutes, that group's machines of that role end an epoch only once it is 90 s old. That makes three draws in three minutes, where there were 30 (`test_the_only_gateway_is_listed_again...`, `test_a_group_that_keeps_withdrawing...`).

**A bound on a group.** A registry hears at most 1,024 of a group's volunteers, and refuses a vote with over twice as many before it checks a signature (`registry/test_caps.py`).

A third independent review found that this bound at first counted services too. So 1,024 volunteers that reached a registry first kept their group's gateway or judge out, and one more took a restarting gateway's place. It now counts volunteers alone (`test_a_groups_volunteers_leave_room...`).

**What those cost.** A large group's new volunteers wait up to five minutes, as any few do. A sole service that needs listing for the third time in five minutes waits up to 90 s, also if somebody else has knocked it off.

**Still open.** Those three draws, which the expected failure shows. To refuse the first would cost up to five minutes of service at an honest restart. A group without which there is no committee is not held back, since an honest one's return would wait too.
The cure would be an epoch that lists a service anew and keeps the pairs. It needs the time of the draw in the listing, and was not built.

## Later

[The agreement was rebuilt](../decisions/the-roster-in-four-phases.md) for what this entry left open.

## A group that every committee needs

**How it showed.** Such a group withdrew its volunteers and brought them back, and had a new draw each time, up to 30 in three minutes.

**Cause.** Any roster without a committee called for a draw, whether or not a draw could give one, and whether or not the old draw could.

**Narrowed.** While the volunteers that are left are of too few groups for any committee, the draw stands. When the absent ones return, a renewal gives them their old seats at once.
Our first try missed that among four machines the loss of one was an upheaval, so one group's losses now never are.
Two tests in `registry/test_timetable.py` fail without that (`test_nor_can_a_group...`, `test_nor_by_staying_away...`).

**Still open.** The group gets a draw if it returns under new keys (`test_nor_by_coming_back_under_new_keys`, expected to fail), or, by our reading, if it has its machines separated or benched until no committee is left.
We weighed two cures and built neither. To make newcomers wait for the next draw would stop a small federation for up to five minutes after an honest reinstallation. To draw again with the same randomness would let the group choose its keys to suit it.
A third is left to try: a newcomer takes over a seat of its own group. It must not undo the rule that a seat stays empty for one listing, which keeps quarrels dear.
