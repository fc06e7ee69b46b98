# O2, K(h): a second try after a change of model was charged again

**Status: fixed.**

**Found by** the outside check at 58be72e. It was known before, at least in part.

**Showed.** In an outside check, 26 second tries took a new token after a change of model, and three of those were charged again.

**Cause.** The clients filed an unanswered question under its prompt and its model, and so dropped the paid token. Nor would that token's balance have covered a whole answer under the new model.

**Fix.** Both clients keep an answer by its query without the model. After a change of model it starts afresh, as a retry on the same token. The meter then writes the earlier attempts off, as for [H1](bug-h1-an-answer-died-with-its-gateway.md).

**Tests.** `tests/bugs/gateway/test_second_try.py::test_after_a_change_of_model`, `tests/gateway/test_waste.py::test_after_a_change_of_model_a_token_pays_for_the_whole_answer_again`, and `web/test/client.test.ts`.

**Cost.** A client that has its answer can get a second if the model changes while its record is open ([H2](bug-h2-one-token-bought-eight-answers.md)).

**An independent review** ran the two halves together (`tests/gateway/test_new_model.py`): the real question against real gateways that stay, restart or die, with one opinion or two. None was charged twice.
It ran the case once on real processes too. A try was stopped at 48 of 300 output tokens, an amendment changed the model, and the second try gave the new model's answer. The ledger held one record, with the first attempt written off.

The outside check then found a token that was stranded by its temperature ([N-upgrade-1](bug-n-upgrade-1-a-temperature-that-is-gone.md)).
