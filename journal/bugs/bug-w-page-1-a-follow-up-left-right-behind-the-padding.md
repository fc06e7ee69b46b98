# W-page-1, W-page-2: a follow-up, and its draw, left right behind the padding

**Status: fixed, but for a gap.**

**Found by** an independent test of the page's fixes.

**How it showed.** An answer ended early, and a follow-up was asked while its padding still came. That left within seconds of the last token, so a gateway could link the two, and tell that the first had ended early (1). With an empty wallet its draw, which names the member, came at that moment too (2).

**Cause.** The fix of [V-page-2](bug-v-page-2-stopping-erased-every-answer.md) lets her go on from the end token, and held the question only until the padding had come.

**Fix.** The question and its draw follow the padding by as long as she took from the end token to Ask. So they come when they would have if the end had been shown only then. That time counts for at most a random 30 to 150 s.

**Cost.** Such a follow-up waits for as long as the padding took after the end was shown. Like every wait, it is skipped by Send now, or if she has turned the waits off.

**What remains.** Until the padding has come the page says only "Getting ready", and the countdown follows. The same words, asked after Stop with another length or number, still leave right behind the stopped answer. *Not reached.*

**Test.** `test_it_then_waits_as_long_again_as_it_took_to_write`, in `tests/web/test_keeping.py`.

**The first scripts** pass. The follow-up came 9.9 s after the last token, and the draw 9.8 s after it, which is the time of the typing.
