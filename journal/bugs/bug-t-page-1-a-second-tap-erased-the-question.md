# T-page-1: a second tap erased the question, or a paid answer

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Ask, or Try again, was tapped twice.

**Cause.** Stop and clear had taken that button's place. Any change of buttons could do the like, and so could Show.

**Fix.** For 0.7 s after the buttons change, none of them takes a tap. Hide, Quick exit and the keyboard always work. Keeping each button in a place of its own would not fit a small screen, and a confirmation would slow someone who must clear the page.

**Test.** `test_a_second_tap_erases_nothing`, in `tests/web/test_slips.py`.

**Cost.** A tap that was meant, and falls within those 0.7 s, must be repeated.
