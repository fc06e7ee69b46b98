# C10: Undo and Redo brought back a cleared question

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**How it showed.** After Clear, Ctrl+Z and Ctrl+Y restored the question in Chromium, if it had been pasted, or composed as on a phone's keyboard.

**Cause.** Setting a field's `value` leaves the browser's history of edits as it was.

**Fix.** The page replaces the field with a new one. It does the same with the member's code, once that is accepted.

**Tests.** `bugs/clients/test_page.py::test_a_cleared_question_cannot_be_brought_back`, and `web/test_screens.py::test_undo_brings_back...` in all three browsers.

**Cost.** None.

**An independent review** read the page's ways of clearing a question, and found none that keeps the old field.
