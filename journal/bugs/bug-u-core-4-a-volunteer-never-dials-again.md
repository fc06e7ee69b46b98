# U-core-4: a volunteer that was paused never dials its gateway again

**Status: fixed.**

**Found by** an independent test of 5daa205b.

**Promise.** Answers go on as volunteers leave and return (B14), and a paused question goes on with its credit (D5).

**Steps.** Pause a volunteer that has work in hand, for 40 s or across its gateway's restart. It returns to the roster and says that it is serving, but has no link to that gateway. Clients go on drawing it, and the gateway refuses those committees. Under load, two of the three volunteers that had been paused for 30 to 130 s got no more work. Two paid second opinions stayed paused on that network when it was idle, very likely for this reason. Ordinary asks found another committee.

**Repeats.** `journal/finds/core/u-core-4_volunteer_never_dials_its_gateway_again.py` showed it in 2 of 2 runs, for one of two volunteers each time. With a pause of 15 s both kept their links.

**Cause.** After a reset, uvloop calls a socket's reader only once more. If a frame was unread, `Link._read` in `net/links.py` took it, and never met the end. `hand_over` then waited for an hour, and nothing else watches a gateway's link for silence.

**Fix.** `Link._go_on_reading` watches the socket anew after every read. The script then passed in its one run. Under load, all eight volunteers that were paused for 1 to 130 s got work again.

**Cost.** By its author's measure, about 6 µs a frame: an echo takes 24 µs, where it took 18.

**Test.** `tests/net/test_resets.py`.

**Fixed.**
