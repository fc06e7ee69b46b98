# X-money-1: after one ill-timed pause, an issuer refused every draw

**Status: fixed.**

**Found by** an independent test of be231d3b, which made [a draw one call](../decisions/a-draw-is-one-call.md). No release had it.

**How it showed.** An issuer stalled for over 6.5 s, just as the ledger's reply came. With no load and a sound ledger it then refused 20 draws of 20, until it was restarted.

**Cause.** It drops a draw that would be too late if the next call took as long as the last. After such a call even a new draw would be. So it made no call, and never measured again.

**Fix.** No call is expected to take longer than the 5 s that the line allows. A draw that has waited under 1.5 s is therefore always sent. The issuer's two other estimates, of places and of signing, already had floors.

**Cost.** None.

**Test.** `test_a_pause_in_the_middle_of_a_call_stops_no_later_draw`, in `tests/issuer/test_overload.py`, fails without the fix.

**The first script** meets its moment, and the issuer then sells 20 of 20. So it does in the control.
