# T-answers-4: an issuer sells a standard Privacy Pass client tokens that no gateway takes

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** An issuer sells a standard Privacy Pass client tokens that no gateway takes.

**Cause.** A gateway takes only a nonce that is the hash of a holder's key, and a standard client's is random.

**Fix.** An issuer has neither the RFC's directory nor `/token`. The status probes `/ready`. An issuer cannot refuse only the useless requests, since they are blinded, and a gateway cannot take such a token, since anyone who saw it could spend it.
That endpoint also named a key by one byte, so after one rotation in 256 it could sign with the wrong key. The route that is left has the whole key id.

**Test.** `test_bad_requests_get_a_clear_status_and_cost_nothing`. Cloudflare's library still checks the format, as a batch of one.
