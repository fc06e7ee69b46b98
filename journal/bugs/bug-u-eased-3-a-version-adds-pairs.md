# U-eased-3: a later version of a roster puts more pairs to work

**Status: fixed.**

**Found by** [an independent review](../runs/putting-back-what-was-eased.md) of the promises and checks that had been eased.

**How it showed.** A version numbered `CROWDED` takes the working pairs from 10 to 20. Promise D16 says that later versions only remove or separate.

**Cause.** It is how a roster meets a surge before the next draw. Taking it out would refuse askers for up to five minutes, and a new epoch for each surge would let a flood have the draw repeated.

**Fixed.** [Every pair now works](../decisions/every-pair-works.md) from the draw on, so a version has nothing to add. Its test went with the number `CROWDED`. `test_every_pair_works_whatever_the_load`, in `tests/registry/test_timetable.py`, takes its place.
