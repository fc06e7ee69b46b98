# N-upgrade-1: a paid token was stranded when the model lost its temperature

**Status: fixed.**

**Found by** the outside check.

**Showed.** In the outside check, a second try at temperature 0.8 raised `BadInput`, since the model had changed to one without a temperature. A try at 1 would have been charged again.

**Cause.** This was the rest of [O2](bug-o2-a-second-try-under-another-model.md). The clients found an unanswered question by its whole query, with the temperature. The page's client also lacked the check, and sent such a model a temperature.

**Fix, in both clients.** Under another model the answer starts afresh anyway, so the token goes to the same question at any temperature. The error is as before, and loses nothing.
The page asks at 1 by itself once the model has no temperature. A later run of `ask` takes the token over at the same temperature, or at 1 if the model has no other.

**Tests.** `test_after_a_change_to_a_model_with...` (two) in `tests/bugs/gateway/test_second_try.py`, `test_another_temperature_finds_it_only_under_a_model_that_has_none`, and `web/test/client.test.ts`.

**Cost.** None.
