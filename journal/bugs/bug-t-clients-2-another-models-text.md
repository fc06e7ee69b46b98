# T-clients-2: `serve` gave one model's text under the other's name

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** (a) An answer that was kept from before an amendment was given to a request for the new model. (b) A request for the old model waited to be hidden, and was answered by the new.

**Cause.** A wish named no model. `serve` labelled the reply by one reading of the rules, and the client asked by a later one.

**Fix.** An order from `serve` names the model's digest. The client tells the agent whose model will answer, after any wait, and the agent refuses another before anything leaves. Kept answers are matched by model, and the caller checks the model in the answer's last message. The warnings are those of the model that answers.
The very same request, sent again after an amendment, is read by the rules of its first time. So it gets the answer that it paid for, under the old name. `ask` and the library name no model, and get that answer with a warning that names it.

**Test.** `test_a_kept_answer_is_given_only_under_the_name_of_its_own_model` and `test_a_request_whose_model_is_replaced_while_it_waits_is_refused_for_free`, in `tests/client/test_serve_truly.py`.

**Cost.** A request that is waiting when the model changes gets a free 404, even if it named no model, since its length was worked out for the old one.
