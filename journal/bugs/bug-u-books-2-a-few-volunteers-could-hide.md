# U-books-2: the few that were left could pass for absent, and keep every question

**Status: fixed.**

**Found by** [an independent test](../runs/finds-books.md) of [U-books-1's fix](bug-u-books-1-a-few-volunteers-got-every-question.md). No release had it.

**How it showed.** The four volunteers that were left said that they were ready for no configuration. They still got questions 40 s later.

**Cause.** That fix asked whether those whom a registry would list had a committee. A volunteer can drop out of those by its own word, and stay on the roster.

**Fix.** The early listing is withheld only if the signed roster has no committee, since that is what clients go by. To ask whom this registry would remove is no better: each of four could hide from another registry.

**Test.** `test_an_epoch_ends_at_once_if_too_few_are_left_and_could_still_serve`, in `tests/registry/test_timetable.py`.

**Cost.** [N-registry-6](bug-n-registry-6-a-listing-of-nobody.md) is back where the removals come in two steps, and the first leaves a committee.
