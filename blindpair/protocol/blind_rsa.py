"""RSA blind signatures (RFC 9474), as RSABSSA-SHA384-PSS-Deterministic with 2048-bit keys.

No kept library offers the blinding, so that is here. OpenSSL signs. A finished signature is
ordinary RSA-PSS, and `cryptography` verifies it.
"""

import functools
import hashlib
import math

import gmpy2
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from blindpair.base.errors import BadInput, ClientFault, PeerFault
from blindpair.protocol.raw_rsa import RawPrivateKey

MODULUS_BYTES = 256
EXPONENT = 65537
SALT_BYTES = 48

_HASH_BYTES = 48
_PSS = padding.PSS(padding.MGF1(hashes.SHA384()), SALT_BYTES)
_LABELS = 2**32


class PublicKey:
    def __init__(self, modulus: int) -> None:
        if modulus.bit_length() != 8 * MODULUS_BYTES or modulus % 2 == 0:
            raise PeerFault("not a 2048-bit RSA modulus")
        self.modulus = modulus
        self._key = rsa.RSAPublicNumbers(EXPONENT, modulus).public_key()

    @property
    def label(self) -> int:
        """The modulus is odd, so these are the lowest bits that its maker can choose."""
        return self.modulus // 2 % _LABELS

    def blind(self, message: bytes, salt: bytes, factor: int) -> bytes:
        """Hide `message` from the signer. `factor` is secret, and uniform below the modulus."""
        encoded = _encode_pss(message, salt)
        # Only a modulus with small factors makes this likely, and under it blinding would leak.
        if gmpy2.gcd(encoded * factor, self.modulus) != 1:
            raise PeerFault("the RSA modulus is unsound")
        return _to_bytes(encoded * gmpy2.powmod(factor, EXPONENT, self.modulus) % self.modulus)

    def finalize(self, message: bytes, blind_signature: bytes, factor: int) -> bytes:
        inverse = gmpy2.invert(factor, self.modulus)
        signature = _to_bytes(int.from_bytes(blind_signature) * inverse % self.modulus)
        if len(blind_signature) != MODULUS_BYTES or not self.is_signed(message, signature):
            raise PeerFault("the blind signature is wrong")
        return signature

    def is_signed(self, message: bytes, signature: bytes) -> bool:
        try:
            self._key.verify(signature, message, _PSS, hashes.SHA384())
        except InvalidSignature:
            return False
        return True

    def check_blinded(self, blinded: bytes) -> None:
        if len(blinded) != MODULUS_BYTES or int.from_bytes(blinded) >= self.modulus:
            raise ClientFault("the blinded message is out of range")


class PrivateKey:
    def __init__(self, key: rsa.RSAPrivateKey) -> None:
        self._key, numbers = key, key.private_numbers()
        self.public = PublicKey(numbers.public_numbers.n)
        # Another issuer may have made it. Under another exponent only its maker could sign, and
        # with a small factor nobody could blind.
        sizes = {numbers.p.bit_length(), numbers.q.bit_length()}
        if numbers.public_numbers.e != EXPONENT or sizes != {4 * MODULUS_BYTES}:
            raise BadInput("a token key needs the exponent 65537, and two primes of 1024 bits")

    def sign(self, blinded: bytes) -> bytes:
        self.public.check_blinded(blinded)
        message = int.from_bytes(blinded)
        signature = self._root(message)
        # One faulty half of the computation, if let out, would factor the modulus.
        if gmpy2.powmod(signature, EXPONENT, self.public.modulus) != message:
            raise ArithmeticError("a signature failed its own check")
        return _to_bytes(signature)

    def _root(self, value: int) -> int:
        return int.from_bytes(self._raw.apply(_to_bytes(value)))

    @functools.cached_property
    def _raw(self) -> RawPrivateKey:
        """Made at the first signature, so that only issuers need the system's OpenSSL."""
        return RawPrivateKey(self._key)


def generate_key(label: int) -> rsa.RSAPrivateKey:
    """A key whose modulus ends in `label`, as `PublicKey.label` reads it (Lenstra 1998).

    We take an ordinary key, and move one prime to the next that gives those 32 public bits.
    """
    ordinary = rsa.generate_private_key(EXPONENT, 8 * MODULUS_BYTES).private_numbers()
    p, q, step = ordinary.p, ordinary.q, 2 * _LABELS
    q += ((2 * label + 1) * pow(p, -1, step) - q) % step
    while q % EXPONENT == 1 or not gmpy2.is_prime(q):
        q += step
    d = pow(EXPONENT, -1, math.lcm(p - 1, q - 1))
    remainders = rsa.rsa_crt_dmp1(d, p), rsa.rsa_crt_dmq1(d, q), rsa.rsa_crt_iqmp(p, q)
    public = rsa.RSAPublicNumbers(EXPONENT, p * q)
    return rsa.RSAPrivateNumbers(p, q, d, *remainders, public).private_key()


def _encode_pss(message: bytes, salt: bytes) -> int:
    """EMSA-PSS-ENCODE (RFC 8017, 9.1.1), for one bit less than the modulus has."""
    salted = hashlib.sha384(bytes(8) + hashlib.sha384(message).digest() + salt).digest()
    block_bytes = MODULUS_BYTES - _HASH_BYTES - 1
    block = int.from_bytes(b"\x01" + salt) ^ int.from_bytes(_mgf1(salted, block_bytes))
    encoded = int.from_bytes(block.to_bytes(block_bytes) + salted + b"\xbc")
    return encoded % (1 << 8 * MODULUS_BYTES - 1)


def _mgf1(seed: bytes, size: int) -> bytes:
    counters = range(-(-size // _HASH_BYTES))
    return b"".join(hashlib.sha384(seed + count.to_bytes(4)).digest() for count in counters)[:size]


def _to_bytes(value: int) -> bytes:
    return int(value).to_bytes(MODULUS_BYTES)
