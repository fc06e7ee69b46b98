# T-clients-9: a question asked in an outage left as the line came back

**Status: fixed, but for a gap.**

**Found by** an independent test of b2b8c582.

**How it showed.** It was accepted about 3 s after the first poll that the relay had answered for 80 s, so the relay could date it. T-user-3 is the same bug.

**Cause.** An outage was noticed only at the first reply, when the question was already aboard.

**Fix.** The wait runs from the first reply after a break (`Presence`, in `client/poller.py`). A question boards only while replies are coming, and one that finds the line down for 10 s makes that a break. Until a gateway has answered it, that is checked again before each poll. The page already did this. The wait after a draw was also compared with another clock than the one that set it, and is now by the same.

**Test.** `tests/client/test_leaving.py`.

**Cost.** A question that boards in the first 2 s of an outage of over 10 s is refused, for free. To send it again by ourselves could outlast its three committees.

**What failed.** 7d611b12 also held an answer that was under way, which then missed its deadline. Its gateway has seen that answer stop already, so now it goes on.

**What remains.** After a silence of under 10 s, which a change of gateway can take, a question leaves as the replies return.
`test_so_does_one_that_is_asked_in_a_short_silence`, in the same file, is expected to fail.
