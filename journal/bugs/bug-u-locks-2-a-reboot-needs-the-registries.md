# U-locks-2: a gateway that reboots needs most of the registries

**Status: open.**

**Found by** [an independent test](../runs/finds-locks.md).

**How it showed.** Two of four registries were off, and answers went on. Then both gateways lost their memory. Asks were refused, with over ten minutes of the roster left, until the registries came back.

**Cause.** Since [keys live for an hour](../decisions/keys-that-live-for-an-hour.md), a reboot loses the listed one, and only a new listing can give clients another.

**Open.** No fix has been run. A key on the disk would bring T-answers-3 back, and a gateway that named its own key could give each client another.

**Test.** `test_a_gateway_that_reboots_serves_under_the_roster_that_is_still_good`, in `tests/bugs/test_open_sealing_keys.py`, is expected to fail.
