# N-trust-3: one judge of six could stop the service

**Status: fixed.**

**Found by** an independent review, on paper.

**How it showed.** On paper, in an independent review. A judge said that it was draining, the next epoch listed five, and there was no committee. No answer was wrong, and nothing was read.

**Cause.** A committee needs six listed judges, or ten where their groups lend. Registries kept a silent one listed, but not one that took itself off.
It could also enrol its key in another role, push itself out with an invitation for one machine, or show each registry another key, so that none was seen twice.

**Fix.** A judge's word that it is draining counts for nothing, and its place at a registry goes only to another judge. The listing counts sightings of judges by group: if enough votes have any of a group's judges, one is listed, before any other machine with that key.

**Tests.** `test_one_of_six_judges...` and `test_nor_can_it_by_enrolling_anew`, in `registry/test_one_group.py`.

**Cost.** None that we know of: no honest judge drains. No format has changed.

**Its limit.** Registries remember a judge only while they run, or from the last epoch's votes. A judge that never enrols is not listed, so six of six must have come once.

**An independent review** found, by reading, no way for a judge's group to displace another's machine, since an enrolment needs the machine's own signature.
