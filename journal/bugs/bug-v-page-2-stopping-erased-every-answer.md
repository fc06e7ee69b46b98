# V-page-2: the only way to stop a follow-up erased every earlier answer

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** While a follow-up was under way, its only button was "Stop and clear", which erased the whole conversation. That was still so for up to 28 s after the whole answer had come. An answer of one character took a minute to be called finished.

**Cause.** One button both stopped and cleared. And an answer counted as finished only once its padding had come and been shown.

**Fix.** Stop is a button of its own, and erases nothing. If some of the answer has come, that joins the conversation, marked as only a start. Otherwise the question goes back to the form. Below earlier turns the other button says "Clear the conversation".
An answer is called finished at its end token, and can be followed up from then. The page still asks her to stay.

**Cost.** The next question leaves only once that padding has come, since a gateway could otherwise tell where it began. A question that is stopped after it was accepted is still paid for.

**Tests.** Those of stopping and of an ended answer, in `tests/web/test_keeping.py`. The bug had no script.
