# U-eased-3: a later version of a roster puts more pairs to work

**Found by** [an independent review](putting-back-what-was-eased.md) of the promises and checks that had been eased.

**How it showed.** A version numbered `CROWDED` takes the working pairs from 10 to 20. Promise D16 says that later versions only remove or separate.

**Cause.** It is how a roster meets a surge before the next draw. Taking it out would refuse askers for up to five minutes, and a new epoch for each surge would let a flood have the draw repeated.

**Open.** No fix has been run. `test_a_later_version_of_a_roster_only_removes_or_separates`, in `tests/bugs/test_open_promises.py`, is expected to fail.
