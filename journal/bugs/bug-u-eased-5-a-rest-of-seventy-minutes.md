# U-eased-5: a rest lasts over an hour

**Status: open.**

**Found by** [an independent review](../runs/putting-back-what-was-eased.md) of the promises and checks that had been eased.

**How it showed.** A listing that is dated 3,601 s after a quarrel still rests both parties. The volunteers' guide of 0.5.0 said that they are taken back within the hour.

**Cause.** A notice has no time that all trust, so the hour runs from the end of its epoch, and ends with the next listing.

**Open.** No fix has been run. `test_a_resting_machine_is_taken_back_within_the_hour`, in `tests/bugs/test_open_promises.py`, is expected to fail.
