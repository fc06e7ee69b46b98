# V-load-1: at twice the capacity, accepted asks can fail

**Status: open.**

**Found by** an independent test of f22a852b.

**How it shows.** At 44 asks a second for 100 s, two of six runs failed 560 and 865 accepted asks. Nearly all had been sent in the first 30 s. Six runs at 20 to 22 a second failed none.

**The cause is not traced.** Admission seems to trust paces that were measured before the load came. The 80 volunteers shared their cores, so each overrated itself. [K-31](bug-k-31-slow-machines-fail-asks.md) differs in that machines slow down afterwards.

**Tried.** The paper gateway failed no ask at a steady two or three times its capacity, with 8, 24 or 40 volunteers on one processor. It fails them when more come at once than that processor can finish, before any pace is measured.

**Test.** `tests/gateway/test_sound_work.py`, expected to fail. It plays that burst, which may not be the whole cause.
