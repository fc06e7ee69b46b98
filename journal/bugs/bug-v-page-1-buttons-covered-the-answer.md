# V-page-1: on a small phone, the buttons covered the answer and the offer's cost

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** At 320 × 568 in Spanish, and at 667 × 320, the buttons covered all of a cut answer. After Go on they covered the number of parts, the time and the cost.

**Cause.** The buttons stuck to the bottom of the screen, and could rise over anything in their card.

**Fix.** They can rise only to the answer's fourth line, so they never cover the status or the answer's start (`.reading`, in `answer.css`). On a phone that is held sideways they do not stick at all. Every offer's cost is in the status, which is scrolled into view when parts are offered.
A short screen drops the title and most of the question. The notes on what the model did not read, which the form has shown already, follow the buttons.

**Cost.** On such screens the last buttons can need scrolling to. Hide and Quick exit never do.

**Test.** `tests/web/test_small_screens.py` goes through three offers of parts and two cut answers, at both sizes and in both languages, in Chromium and WebKit. We looked at its pictures. WebKit's window cannot be so small, so the page is in a frame there, and no real phone was tried. The bug had no script.
