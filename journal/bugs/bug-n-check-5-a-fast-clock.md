# N-check-5: an ask from a device with a fast clock failed with no hint

**Status: fixed.**

**Found by** the outside check at 1a87b0b.

**Showed.** In the outside check, at 1a87b0b, 7 asks ended at once with "the roster has expired; check this machine's clock", while their client's clock was an hour fast. They cost nothing. The code was the same at 58be72e.

**Cause.** By that clock every roster has expired, and `Mirror.require_fresh` raises `Unavailable`, which is no refusal (`client/mirror.py`). The client is right not to ask, since it cannot tell a fast clock from relays that replay an old roster.

**Test.** `test_an_ask_from_a_device_whose_clock_is_an_hour_fast_is_told_so_too`, in `tests/bugs/outside/test_failures_without_a_hint.py`.

**Fix.** Whatever is unavailable before an ask sends anything is now a refusal with a hint, in the same words (`client/client.py`). The page already told its reader to check the clock and try again.

**Cost.** `serve` answers 429 there in place of 503, and `ask` exits with 75.

**An independent review** read the fix, and found no hole. It ran no new attack.
