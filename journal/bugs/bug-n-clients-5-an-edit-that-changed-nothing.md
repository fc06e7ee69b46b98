# N-clients-5: the page paid again after an edit that changed nothing

**Status: fixed.**

**Found by** an independent review of the clients at c716e7fc.

**Showed.** An answer failed. The person pressed Edit question, ticked and unticked a box, and asked again. The words and the options were as before, and the question was charged again. To untick "Take longer" did the same.

**Cause.** The page drew a new seed at every change to the form, and another seed makes another question.

**Fix.** It draws one seed for each prompt, and keeps those until the form is cleared: by Stop and clear, by asking another, or by a follow-up. So a cleared question's words still do not bring its answer back.

**Tests.** In `tests/bugs/clients/test_page.py`, `test_a_failed_question_that_is_edited_back_continues_on_its_credit` fails without the fix. The next test shows that clearing forgets the seed. The review's script now shows no new charge.

**Cost.** The page is a new one, which needs new endorsements. A question that was edited away, and not cleared, goes on with its old answer if it is typed again.

**An independent review** retyped the words, and changed the length and back, at no charge. By reading, a failed question that was edited into another pays again once that other has been cleared. To keep its seed would leave a trace that clearing should remove.

**That gap is closed by tickets.** A token can now pay for a whole new answer to the same words. So clearing still forgets every seed, and words that are typed again get a new seed and a new answer, but on the token that they left unfinished. Whoever guesses at the words sees nothing of the old answer.
The same holds after a change of length or temperature. A seed that the asker typed still names an answer of its own. The test is `tests/web/test_staged.py::test_a_failed_question_keeps_its_credit_when_another_is_cleared`.
The test of cleared words had counted a second charge as its sign of a new answer. It now compares the draws that the committees were given.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
