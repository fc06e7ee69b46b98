# N-check-4: just after a restore, asks failed with no hint

**Status: fixed.**

**Found by** the outside check at 1a87b0b.

**Showed.** In the outside check, at 1a87b0b, 30 asks around a restore were neither accepted nor refused. For about 8 s nearly all ended with "the token has expired" or "the federation has published no token key", and so did their second tries.

**Cause.** A restore retires every token key, and the first roster after it has none. A client that still has the roster before it shows an old token, and reports the gateway's `TOKEN_EXPIRED` as `BadToken` (`client/events.py`).
One that has the new roster gets `Unavailable` from `Keyring.current` (`protocol/privacy_pass.py`). Neither is a `Refused`, though nothing was charged and the trouble passes by itself.

**Tests.** `test_an_ask_whose_gateway_heard_of_a_restore_first_is_told_when_to_come_back` and `test_an_ask_before_the_first_token_key_after_a_restore_is_told_so_too`, in `tests/bugs/outside/test_failures_without_a_hint.py`.

**Fix.** Both are now refusals with a hint, in both clients. The token goes back to the wallet, which drops it once its own roster has retired the key. So a gateway that is behind, or lies, no longer destroys it.

**Cost.** None. Two tests that had expected `BadToken` for an unknown key now expect the refusal.

**An independent review** found that the new refusal was not final. A gateway that was behind refused a key that it had yet to hear of, and then charged for a relay's copy of the same submission.
Anyone can show such a token, so these refusals are still not remembered. A gateway begins a new run when the token keys change, and a run takes no key that it did not begin with.
The test is `test_a_token_that_was_refused_as_unknown_is_not_charged_once_its_key_is_known`.
