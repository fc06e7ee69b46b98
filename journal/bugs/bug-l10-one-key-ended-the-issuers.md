# L10: one issuer ended or hung the others

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** A sealed key of an unknown kind ended each issuer at every start. A 6.7 kB RSA key blocked it for 51 s.

**Cause.** Whatever another issuer had sealed went to a loader that takes many kinds of key, and tests primes before anyone has seen their size.

**Fix.** Only PKCS #8 with RSA's identifier reaches the loader, and the primes are tested after the sizes. The key is then written afresh: an issuer passes keys on, so padding could have made its ballot too large for the ledger.

**Tests.** The first two in `bugs/ledger/test_issuers_and_wallet.py`, and `protocol/test_tokens.py::test_a_key_is_passed_on_without_its_padding`.

**Cost.** None.

**An independent review** gave the loader 1,500 damaged keys. It loaded or refused each within 50 ms.
