# O8: a second opinion is admitted and charged by halves

**Showed.** In the outside check 28 second opinions failed with no hint, and 12 of them paid for nothing.

**Cause.** The two requests are admitted separately. One busy reply ends one, and so the question, though the other is charged (`client/question.py`).

**Test.** `test_a_second_opinion_is_answered_or_refused_as_a_whole`, in `tests/bugs/outside/test_admission_and_deadline.py`.

**Open.** Not reached. Suggested: get both offers before either submission, and once one half is accepted, retry the other until the deadline.
