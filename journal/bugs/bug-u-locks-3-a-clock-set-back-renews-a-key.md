# U-locks-3: a clock that is set back starts a key's life again

**Status: open.**

**Found by** [an independent test](../runs/finds-locks.md).

**How it showed.** On a made-up clock, a gateway was set back by two hours and restarted, 30 to 55 minutes into a key's life. That key lived for 104 to 134 minutes.

**Cause.** The file dates each key in Unix time. `SealingKeys._reviewed` takes one that is dated in the future as made just now.

**Open.** No fix has been run. The file never outlives a boot, so it could use the time since the boot.

**Test.** `test_a_key_lives_for_100_minutes_at_most_though_the_clock_is_set_back`, in `tests/bugs/test_open_sealing_keys.py`, is expected to fail.
