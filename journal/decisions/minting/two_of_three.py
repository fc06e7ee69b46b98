"""Three issuers make a token key that none of them knows, and any two sign with it.

    python journal/minting/two_of_three.py [SEED]

The key is made as by Boneh and Franklin (1997), with a shared sieve. The three are lists in one
process, and follow the rules. The tokens are drawn and checked by the product's own client code.
"""

import math
import random
import sys
import time

import gmpy2
from gmpy2 import mpz, powmod, powmod_sec

from blindpair.base.errors import PeerFault
from blindpair.protocol import privacy_pass
from blindpair.protocol.blind_rsa import EXPONENT, MODULUS_BYTES
from blindpair.protocol.privacy_pass import Draw, IssuerKey, TokenKey

draws = random.Random(int(sys.argv[1]) if sys.argv[1:] else 1)
LABEL, LOW = 7, 2**33  # A modulus ends in its key's number.
SIEVE = gmpy2.primorial(660) // 6  # Interpolation needs 2 and 3 to be units.
SMALL = gmpy2.primorial(2**15)
FIELD = gmpy2.next_prime(mpz(2) ** 2049)
sent_bytes = 0


def product(xs, ys, modulus):
    """Additive shares of (the sum of xs) times (the sum of ys), as by Ben-Or et al."""
    global sent_bytes
    sent_bytes += 3 * 2 * 3 * modulus.bit_length() // 8

    def shared(values, degree):
        polys = [[it, *(draws.randrange(modulus) for _ in range(degree))] for it in values]
        return [sum(c * at**k for poly in polys for k, c in enumerate(poly)) for at in (1, 2, 3)]

    points = zip(shared(xs, 1), shared(ys, 1), shared([0] * 3, 2), (3, -3, 1))
    return [(x * y + zero) * weight % modulus for x, y, zero, weight in points]


def unit():
    while gmpy2.gcd(found := draws.randrange(SIEVE), SIEVE) != 1:
        pass
    return found


def candidate(low):
    """Shares of a number of 1,024 bits with no small factor, which is `low` modulo 3 * LOW."""
    shares = [unit(), 0, 0]
    for at in (1, 2):
        shares = product(shares, [unit() if it == at else 0 for it in range(3)], SIEVE)
    step, inverse = SIEVE * 3 * LOW, gmpy2.invert(SIEVE, 3 * LOW)
    lows = (low, 0, 0)
    shares = [it + SIEVE * ((end - it) * inverse % (3 * LOW)) for it, end in zip(shares, lows)]
    shares = [it + step * draws.randrange(2**1020 // step) for it in shares]
    shares[0] += step * (3 * 2**1022 // step)
    return shares


def is_biprime(n, phis):
    global sent_bytes
    for _ in range(40):
        while gmpy2.jacobi(g := draws.randrange(n), n) != 1:
            pass
        sent_bytes += 6 * MODULUS_BYTES
        if math.prod(powmod(g, it // 4, n) for it in phis) % n not in (1, n - 1):
            return False
    return True


def make_key():
    """The modulus, each issuer's share of the private exponent, and the number of tries."""
    global sent_bytes
    p_low = 11  # Both primes are 3 modulo 4, so a key's number would have to move up a bit.
    q_low = (4 * LABEL + 1) * pow(p_low, -1, LOW) % LOW
    q_low += LOW * (q_low % 3 == 0)
    for tries in range(1, 10**6):
        ps, qs = candidate(p_low), candidate(q_low)
        n = sum(product(ps, qs, FIELD)) % FIELD
        sent_bytes += 6 * MODULUS_BYTES
        phis = [(n + 1) * (at == 0) - p - q for at, (p, q) in enumerate(zip(ps, qs))]
        if gmpy2.gcd(n, SMALL) == 1 and is_biprime(n, phis) and sum(phis) % EXPONENT:
            break
    times = -pow(int(sum(phis) % EXPONENT), -1, EXPONENT) % EXPONENT  # That much is made public.
    shares = [times * it // EXPONENT for it in phis]
    while math.prod(powmod(2**EXPONENT % n, it, n) for it in shares) % n != 2:
        shares[0] += 1
    return n, shares, tries


def part(blinded, exponent, n):
    base = blinded if exponent > 0 else gmpy2.invert(blinded, n)
    return powmod_sec(base, abs(exponent), n)


def main():
    began_s = time.process_time()
    n, shares, tries = make_key()
    took_s = time.process_time() - began_s
    print(f"key: {tries} tries, {took_s:.1f} core-s and {sent_bytes / 1e6:.0f} MB for all three")
    key = TokenKey(privacy_pass._KEY_PREFIX + int(n).to_bytes(256) + privacy_pass._KEY_SUFFIX)
    draw = Draw(key.encoded, draws.randbytes(32), 32)
    blinded = [mpz(int.from_bytes(it)) for it in key.blinded_messages(draw.requests())]

    def signed(*exponents):
        each = (math.prod(part(it, e, n) for e in exponents) % n for it in blinded)
        return b"".join(int(it).to_bytes(256) for it in each)

    for at in range(3):  # Each holds its own share, and that of the one before.
        own, other = shares[at] + shares[at - 1], shares[at - 2]
        began_s = time.process_time()
        reply = signed(own, other)
        each_ms = 1000 * (time.process_time() - began_s) / draw.count
        assert all(key.issued(it.token) for it in draw.finalize(reply))
        try:
            draw.finalize(signed(own))
        except PeerFault:
            print(f"issuer {at}: no token alone, and {each_ms:.2f} ms a token with another")
    whole = IssuerKey.generate()
    messages = whole.public.blinded_messages(Draw(whole.public.encoded, bytes(32), 32).requests())
    whole.sign(messages[0])
    began_s = time.process_time()
    list(map(whole.sign, messages))
    print(f"today: {1000 * (time.process_time() - began_s) / 32:.2f} ms a token")


main()
