"""Privacy Pass tokens (RFC 9578, type 2): one buys one answer, and says nothing of who drew it.

All tokens of a key epoch share one key and one challenge, so nothing in a token sets it apart.
Its nonce is the hash of a one-time signing key, so seeing a token is not enough to spend it.
"""

import base64
import contextlib
import functools
import hashlib
from collections.abc import Sequence
from typing import Annotated

import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from blindpair.base.codec import Bytes32, Message
from blindpair.base.errors import BadInput, ClientFault, PeerFault, Unavailable
from blindpair.base.hashing import digest, expand
from blindpair.base.signing import Signer
from blindpair.protocol import blind_rsa
from blindpair.protocol.blind_rsa import MODULUS_BYTES, SALT_BYTES
from blindpair.protocol.roster import Publication

# An issuer has neither the RFC's directory nor its endpoint: a standard client's nonce is random,
# so it would pay for a token that buys nothing.
AT_ITS_CAP = "the code is at its cap"  # the text of a 402 that is not for want of credit
READY_PATH = "/ready"
BATCH_PREFIX = "/tokens/"  # followed by the whole key id, in hex
BATCH_REQUEST_TYPE = "application/x-blindpair-token-requests"
BATCH_RESPONSE_TYPE = "application/x-blindpair-token-responses"

TOKEN_TYPE = 2
BATCH_MAX = 64
REQUEST_BYTES = 3 + MODULUS_BYTES
RESPONSE_BYTES = MODULUS_BYTES

_TYPE = TOKEN_TYPE.to_bytes(2)
# RFC 9577's TokenChallenge: the issuer's name, no redemption context, no origin.
CHALLENGE = _TYPE + b"\x00\x09blindpair" + b"\x00" + b"\x00\x00"
_CHALLENGE_DIGEST = hashlib.sha256(CHALLENGE).digest()

_PEM_HEADER = b"-----BEGIN PRIVATE KEY-----"
_PKCS8_RSA = bytes.fromhex("020100300d06092a864886f70d0101010500")  # version 0, rsaEncryption

# The DER around the modulus: RSASSA-PSS with SHA-384 and a 48-byte salt, and the exponent.
# The key's id hashes these exact bytes, which is why no other encoding is accepted.
_KEY_PREFIX = bytes.fromhex(
    "30820152303d06092a864886f70d01010a3030a00d300b0609608648016503040202a11a301806092a864886"
    "f70d010108300b0609608648016503040202a2030201300382010f003082010a0282010100"
)
_KEY_SUFFIX = bytes.fromhex("0203010001")


class Token(Message):
    key_id: Bytes32
    nonce: Bytes32
    signature: Annotated[bytes, msgspec.Meta(min_length=MODULUS_BYTES, max_length=MODULUS_BYTES)]

    @property
    def id(self) -> bytes:
        """What the ledger marks as spent. It leaves out the signature, which PSS lets vary."""
        return digest("token id", self.key_id, self.nonce)


class Credit(Message):
    """A token and the secret that spends it. Only a client ever holds one."""

    token: Token
    holder_secret: Bytes32

    @property
    def holder(self) -> Signer:
        return Signer(self.holder_secret)


class TokenKey:
    """The federation's public key for one key epoch. Take it only from a verified roster: a
    key that an issuer showed to only one member would mark that member's tokens."""

    def __init__(self, encoded: bytes) -> None:
        modulus = encoded[len(_KEY_PREFIX) : len(_KEY_PREFIX) + MODULUS_BYTES]
        if encoded != _KEY_PREFIX + modulus + _KEY_SUFFIX:
            raise PeerFault("malformed token key")
        self.rsa = blind_rsa.PublicKey(int.from_bytes(modulus))
        self.encoded = encoded
        self.id = hashlib.sha256(encoded).digest()

    def is_made_for(self, key_epoch: int) -> bool:
        """A key can be elected under one number only. Under a second, all its spent tokens would
        be good again, and an issuer that has lost its disk cannot tell which keys were used."""
        return self.rsa.label == key_epoch

    def verify(self, token: Token, holder_public: bytes) -> None:
        """Check that the token is ours and that holder's. Whether it is spent, the ledger knows."""
        if token.nonce != _nonce(holder_public):
            raise ClientFault("the token belongs to another holder")
        if not self.issued(token):
            raise ClientFault("the token is forged")

    def issued(self, token: Token) -> bool:
        signed = self.signed_part(token.nonce)
        return token.key_id == self.id and self.rsa.is_signed(signed, token.signature)

    def signed_part(self, nonce: bytes) -> bytes:
        return _TYPE + nonce + _CHALLENGE_DIGEST + self.id

    def request_header(self) -> bytes:
        return _TYPE + self.id[-1:]

    def blinded_messages(self, requests: bytes) -> list[bytes]:
        """Read TokenRequests laid end to end. Every message returned can be signed."""
        if not requests or len(requests) % REQUEST_BYTES:
            raise ClientFault("malformed token request")
        parts = _split(requests, REQUEST_BYTES)
        if not all(part.startswith(self.request_header()) for part in parts):
            raise ClientFault("the token request is for another type or key")
        messages = [part[-MODULUS_BYTES:] for part in parts]
        for message in messages:
            self.rsa.check_blinded(message)
        return messages


class Draw(Message):
    """A batch of tokens being drawn. All its secrets follow from `seed`, so a client that saved
    this can send the very same request after a crash, and is not charged again."""

    key: bytes
    seed: Bytes32
    count: Annotated[int, msgspec.Meta(ge=1, le=BATCH_MAX)]

    def requests(self) -> bytes:
        return b"".join(blank.request() for blank in self._blanks())

    def finalize(self, responses: bytes) -> list[Credit]:
        if len(responses) != self.count * RESPONSE_BYTES:
            raise PeerFault("the issuer sent the wrong number of signatures")
        pairs = zip(self._blanks(), _split(responses, RESPONSE_BYTES), strict=True)
        return [blank.finalize(response) for blank, response in pairs]

    def _blanks(self) -> list["_Blank"]:
        key = TokenKey(self.key)
        seeds = (digest("token seed", self.seed, index.to_bytes(4)) for index in range(self.count))
        return [_Blank(key, seed) for seed in seeds]


class _Blank:
    """One token that lacks its signature."""

    def __init__(self, key: TokenKey, seed: bytes) -> None:
        self._key = key
        self._holder_secret = digest("token holder secret", seed)
        self._nonce = _nonce(Signer(self._holder_secret).public)
        self._salt = expand("token salt", seed, size=SALT_BYTES)
        # 256 spare bits leave no visible bias after the reduction.
        wide = expand("token blinding factor", seed, size=MODULUS_BYTES + 32)
        self._factor = int.from_bytes(wide) % key.rsa.modulus

    def request(self) -> bytes:
        blinded = self._key.rsa.blind(self._key.signed_part(self._nonce), self._salt, self._factor)
        return self._key.request_header() + blinded

    def finalize(self, response: bytes) -> Credit:
        signed = self._key.signed_part(self._nonce)
        signature = self._key.rsa.finalize(signed, response, self._factor)
        return Credit(Token(self._key.id, self._nonce, signature), self._holder_secret)


class IssuerKey:
    """The private key that all issuers share for one key epoch."""

    def __init__(self, pem: bytes) -> None:
        key = _load_rsa_key(pem)
        # Written afresh, since another issuer may have padded it, and we pass it on.
        self._pem = _pem_of(key)
        self._rsa = blind_rsa.PrivateKey(key)
        modulus = self._rsa.public.modulus.to_bytes(MODULUS_BYTES)
        self.public = TokenKey(_KEY_PREFIX + modulus + _KEY_SUFFIX)

    @classmethod
    def generate(cls, key_epoch: int = 0) -> "IssuerKey":
        return cls(_pem_of(blind_rsa.generate_key(key_epoch)))

    def pem(self) -> bytes:
        return self._pem

    def sign(self, blinded: bytes) -> bytes:
        return self._rsa.sign(blinded)


def _load_rsa_key(pem: bytes) -> rsa.RSAPrivateKey:
    """Testing the primes of a huge key, of any kind, takes hours. So that comes last."""
    with contextlib.suppress(ValueError, TypeError, UnsupportedAlgorithm):
        der = base64.b64decode(pem.removeprefix(_PEM_HEADER).partition(b"-----")[0])
        if der[4:].startswith(_PKCS8_RSA):
            key = serialization.load_der_private_key(der, None, unsafe_skip_rsa_key_validation=True)
            if isinstance(key, rsa.RSAPrivateKey) and key.key_size == 8 * MODULUS_BYTES:
                numbers = key.private_numbers()
                modulus = numbers.public_numbers.n
                if numbers.p * numbers.q == modulus and numbers.d < modulus:
                    return numbers.private_key()
    raise BadInput("the token key is not a 2048-bit RSA key, in unencrypted PKCS #8 PEM")


def _pem_of(key: rsa.RSAPrivateKey) -> bytes:
    encoding, layout = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    return key.private_bytes(encoding, layout, serialization.NoEncryption())


def draw_id(key: TokenKey, blinded_messages: Sequence[bytes]) -> bytes:
    """Equal for two draws only if they yield the same tokens, so a repeat can be free."""
    return digest("draw id", key.id, *blinded_messages)


def _nonce(holder_public: bytes) -> bytes:
    return digest("token nonce", holder_public)


def _split(data: bytes, size: int) -> list[bytes]:
    return [data[start : start + size] for start in range(0, len(data), size)]


# Which token keys count, by the word of a verified roster.


class Keyring:
    def __init__(self, publication: Publication) -> None:
        self._floor = publication.token_key_floor
        self.keys = tuple(TokenKey(encoded) for encoded in publication.token_keys)
        self.retired = {epoch: TokenKey(encoded) for epoch, encoded in publication.retired_keys}

    @property
    def current(self) -> TokenKey:
        """The key to draw under."""
        if not self.keys:
            raise Unavailable("the federation has published no token key")
        return self.keys[-1]

    def find(self, key_id: bytes) -> TokenKey | None:
        return next((key for key in self.keys if key.id == key_id), None)

    def key_epoch(self, key: TokenKey) -> int:
        return self._floor + self.keys.index(key)

    def verify(self, token: Token, holder_public: bytes) -> int:
        """Returns the token's key epoch, under which the ledger files it."""
        key = self.find(token.key_id)
        if key is None:
            raise ClientFault("the token has expired, or its key was never ours")
        key.verify(token, holder_public)
        return self.key_epoch(key)


@functools.lru_cache(maxsize=8)
def keyring(publication: Publication) -> Keyring:
    """Cheap enough to call for every token."""
    return Keyring(publication)
