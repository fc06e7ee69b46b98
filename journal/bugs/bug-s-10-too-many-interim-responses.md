# S-10: `serve` sent more interim responses than new Pythons take

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** By reading: newer versions of `http.client` fail at the hundredth, so `requests` and `urllib` would after 500 s of waiting.

**Fix.** Such callers get 90. Those that do not use `http.client`, such as OpenAI's library, get them without end, as before.

**Cost.** After 450 s such a program hears nothing, and its own timeout counts.

**Test.** `test_pythons_own_client_gets_under_a_hundred_interim_responses`, in `tests/client/test_true_causes.py`. It counts them. No such Python was run.
