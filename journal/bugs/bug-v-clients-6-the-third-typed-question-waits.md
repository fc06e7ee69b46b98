# V-clients-6, V-page-4: the page's third typed question waits for up to 150 s

**Status: open.**

**Found by** an independent test of f22a852b.

**How it showed.** Of three questions that were typed in a row, the third got a countdown, of 71 and 76 s. The promise is that a typed question leaves at once.

**Cause.** The first two use the page's two credit tokens. The third draws for itself, which an issuer sees, so it waits to be hidden.

**Tried.** Four other rules for the draw were modelled. The three that end the wait each let colluders name more askers. No rule can avoid that while the page holds two tokens at most. [The third question](../decisions/the-third-question.md) has the argument and the figures.

The option's hint and the guide now mention this wait, which is no fix. Send now skips it, and says the risk.

**Test.** `test_a_third_typed_question_leaves_at_once`, in `tests/web/test_first_word.py`, is expected to fail. The first script still shows the bug.
