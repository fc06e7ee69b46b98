# U-chores-3: with 120,000 codes, one more stopped every draw

**Status: fixed, but for a gap.**

**Found by** an independent test of 17015747, on busy cores.

**How it showed.** With no fault, one `office codes` made every draw fail for the remaining 150 s of the run.

**Cause.** The fix of [T-ledger-12](bug-t-ledger-12-a-new-code-holds-up-draws.md). An issuer asks for the codes that have changed, and the ledger loads them all to filter them. That call timed out, and was repeated for ever. And every draw waited for the copy, in case the change was a revocation.

**The first fix** bounded each call's work, so the copy ends. With 120,000 codes on starved cores, draws still failed for 20 s.

**The second.** A [draw](../decisions/a-draw-is-one-call.md) names the version of the codes that its issuer has. The books send it back only if the office has since revoked or moved a code, or the draw's own group has revoked or capped one. New codes, and other groups' lists, hold up no draw.

**Tests.** `test_a_draw_waits_for_no_copy_but_of_a_revocation_that_may_be_its_own`, in `tests/issuer/test_overload.py`, holds the copy up for good. `test_after_a_change_no_call_has_a_seat_load_all_of_very_many_codes` is the first fix's. The run with 120,000 codes was not repeated.

**The gap.** A copy still looks through every code. After the office's revocation all draws wait for it, and after a group's, that group's. So does a new code's own first draw.

**Cost.** If a code draws in the moment between its revocation and its issuer's copy, the seats see that group's draw sent back, and not repeated.
