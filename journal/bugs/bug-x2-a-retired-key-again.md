# X2: a wiped issuer and a liar could elect a retired key

**Status: fixed.**

**Found by** someone whom the record does not name. It was already known at 58be72e, where an independent review confirmed it by reading.

**How it showed.** By reading. In the test that we then wrote, a liar offers keys that were retired to an issuer that has lost its disk. The two elected one under a new number,
under which all its spent tokens are good again.

**Cause.** An issuer refused a candidate only if its own folder showed that it had been used.

**Fix.** A key carries its number, in bits 1 to 32 of its modulus. Issuers vote only for a key that was made for the number that is due, and registries publish no other.
Nobody has to remember anything, and not even all the issuers together can bring a key back.
The maker takes an ordinary key from `cryptography`, and moves one prime to the next that gives those bits (Lenstra 1998). The modulus is public, and the prime keeps over 980 random bits.

A list of retired keys in the roster would have grown for ever, and been lost at a restore.

**Test.** `test_a_wiped_issuer_and_a_liar_cannot_bring_back_a_retired_key`, in `tests/issuer/test_rotation.py`.

**Cost.** One more search for a prime each month. Clients and the formats do not change.

**An independent review** found the step sound. It publishes 32 bits of the modulus, and none of either prime, whereas Coppersmith's attack needs half of a prime's bits.
One prime is untouched, and the other moves by about 2^42. Sixty keys, with the least and greatest numbers among them, had the right size and number, distant primes and a large private exponent.
