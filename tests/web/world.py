"""A federation whose every key follows from a fixed seed, so that test vectors never vary."""

import contextlib
import functools
from collections.abc import Iterator
from random import Random
from typing import Any
from unittest import mock

import gmpy2
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa
from msgspec.structs import replace
from nacl.bindings import crypto_scalarmult_base
from pyhpke import AEADId, CipherSuite, KDFId, KEMId

from blindpair.base.hashing import digest
from blindpair.model import catalogue
from blindpair.protocol.blind_rsa import EXPONENT
from blindpair.protocol.config import Role
from blindpair.protocol.ohttp import GatewayKey
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Machine, Publication, Roster
from tests.support.federation import Federation, operator_of

NOW_S = 1_800_000_000
EPHEMERAL_SEED = bytes([7]) * 32
"""Every HPKE sender's key derives from this, so that sealed bytes can be compared."""


@contextlib.contextmanager
def fixed_randomness() -> Iterator[None]:
    suite = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.AES128_GCM)
    pair = suite.kem.derive_key_pair(EPHEMERAL_SEED)
    ephemeral = pair.public_key.to_public_bytes(), pair.private_key.to_private_bytes()
    with (
        mock.patch("os.urandom", Random(1).randbytes),
        mock.patch("blindpair.protocol.hpke.crypto_box_keypair", return_value=ephemeral),
    ):
        yield


class World:
    """For vectors, make one under `fixed_randomness`."""

    def __init__(self, volunteers: int = 11, operators: int = 10, **rules: Any) -> None:
        self.model, self.issuer_key = catalogue.load("tiny"), _issuer_key()
        self.gateway_key = GatewayKey(digest("vector gateway"))
        self.federation = Federation(model_digest=self.model.digest, **rules).populate(0)
        self.federation.publication = Publication((self.issuer_key.public.encoded,))
        self.sealing_secrets: dict[bytes, bytes] = {}
        self.volunteers = [self._volunteer(number, operators) for number in range(volunteers)]
        self.gateways = [self.federation.add(Role.GATEWAY, "gate").key for _ in range(2)]
        self.federation.add(Role.RELAY, "front")
        listing = self.federation.listing(epoch=3)
        self.listing = replace(listing, starts_at_s=NOW_S, expires_at_s=NOW_S + 900)
        self.config = self.federation.config
        self.roster = Roster(self.config, self.federation.sign(self.listing))

    def _volunteer(self, number: int, operators: int) -> Machine:
        secret = digest("vector volunteer", number.to_bytes(1 + (number > 255)))
        entry = {"address": "x:1", "sealing_key": crypto_scalarmult_base(secret)}
        machine = self.federation.add(
            Role.VOLUNTEER, operator_of(number % operators), None, **entry
        )
        self.sealing_secrets[machine.key] = secret
        return machine


@functools.cache
def _issuer_key() -> IssuerKey:
    p, q = (int(gmpy2.next_prime(Random(seed).getrandbits(1022) | 3 << 1022)) for seed in (1, 2))
    d = pow(EXPONENT, -1, (p - 1) * (q - 1))
    public = rsa.RSAPublicNumbers(EXPONENT, p * q)
    numbers = rsa.RSAPrivateNumbers(p, q, d, d % (p - 1), d % (q - 1), pow(q, -1, p), public)
    encoding, layout = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    return IssuerKey(
        numbers.private_key().private_bytes(encoding, layout, serialization.NoEncryption())
    )
