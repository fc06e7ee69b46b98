# U-books-1: a few volunteers that were left got every question

**Status: fixed.**

**Found by** [an independent test](../runs/finds-books.md) that read [N-registry-6's fix](bug-n-registry-6-a-listing-of-nobody.md). No release had it.

**How it showed.** With `min_groups` at 7, all volunteers but four lost power. Those four went on getting every question until the draw ran out, for up to 300 s.

**Cause.** Only a listing can be thin, and removals never make it so. The early listing was what stopped the questions, and that fix withheld it, since it could have no committee.

**Fix.** It is withheld only if the newest roster has no committee either. We first went by the volunteers that were present, which [they could abuse](bug-u-books-2-a-few-volunteers-could-hide.md).

**Test.** `test_an_epoch_ends_at_once_if_too_few_are_left_and_could_still_serve`, in `tests/registry/test_timetable.py`.

**Cost.** If enough are left for a committee, but fewer than the rules ask, those that return may again wait for two agreements.
