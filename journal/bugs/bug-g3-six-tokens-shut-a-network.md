# G3: six tokens shut a small network for eight minutes

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** A client spoilt one host's envelope in each pair whenever its circuit was closed. None of 32 other people was answered.

**Cause.** The honest host's report counted against it, and each further one doubled its rest, up to 300 s.

**Fix.** Outcomes that a client can cause (`BAD_ENVELOPE`, `ABANDONED` and `STALE`) have a circuit of their own. Three open it for 10 s, it never doubles, and the count then starts again.

**Test.** `test_unsound_envelopes_do_not_open_the_circuits_of_honest_hosts`.

**Cost.** A member that always gives one of those excuses is rested for only 10 s at a time.

**Second fix.** One token could still rest a member twice. Now only a token's first attempt counts towards that circuit, so a rest of 10 s costs three credit tokens.
A member that gives such excuses only to retries is not rested, and each token avoids it by its own count. Test: `tests/bugs/gateway/test_remainders.py::test_one_token_cannot_have_an_honest_host_rested`.

**An independent review** found that the shorter rest let one member use up a token with such excuses, and fixed that ([N-credit-1](bug-n-credit-1-one-bad-machine-used-up-a-token.md)).
Another read the second fix, and found no hole.
