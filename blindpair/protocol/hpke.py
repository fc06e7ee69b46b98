"""HPKE (RFC 9180) in base mode, for one message, with one suite: X25519, HKDF-SHA256, AES-128-GCM.

Only the labels and their order are ours. The tests hold them to the RFC's vectors and to `pyhpke`,
with which a poll would cost a gateway 27% more (journal/decisions/pyhpke-and-aiohttp.md).
"""

import contextlib
import functools
from collections.abc import Iterable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF, HKDFExpand
from nacl.bindings import crypto_box_keypair, crypto_scalarmult, crypto_scalarmult_base
from nacl.exceptions import CryptoError

from blindpair.base.errors import ClientFault, PeerFault

KEM, KDF, AEAD = 0x20, 1, 1
ENC_BYTES = 32
KEY_BYTES = 16
NONCE_BYTES = 12
TAG_BYTES = 16

_HASH, _HASH_BYTES = SHA256(), 32
_OF_KEM = b"HPKE-v1KEM" + KEM.to_bytes(2)
_OF_SUITE = b"HPKE-v1HPKE" + b"".join(part.to_bytes(2) for part in (KEM, KDF, AEAD))
_BASE_MODE = b"\0"


class Context:
    """What both ends share, once a message has been sealed or opened."""

    __slots__ = ("_schedule", "_secret", "enc")

    def __init__(self, agreed: bytes, enc: bytes, recipient: bytes, info: bytes) -> None:
        extracted = _extract(_OF_KEM, b"", b"eae_prk", agreed)
        shared = _expand(_OF_KEM, extracted, b"shared_secret", enc + recipient, _HASH_BYTES)
        self._secret, self._schedule = _extract(_OF_SUITE, shared, b"secret", b""), _schedule(info)
        self.enc = enc

    def export(self, label: bytes, size: int) -> bytes:
        return _expand(_OF_SUITE, self._derive(b"exp", _HASH_BYTES), b"sec", label, size)

    def _cipher(self) -> tuple[AESGCM, bytes]:
        return AESGCM(self._derive(b"key", KEY_BYTES)), self._derive(b"base_nonce", NONCE_BYTES)

    def _derive(self, label: bytes, size: int) -> bytes:
        return _expand(_OF_SUITE, self._secret, label, self._schedule, size)


def seal(recipient: bytes, info: bytes, plaintext: bytes) -> tuple[bytes, Context]:
    """The encapsulated key and then the ciphertext."""
    enc, ephemeral = crypto_box_keypair()
    try:
        context = Context(_agree(ephemeral, recipient), enc, recipient, info)
    except CryptoError:
        raise PeerFault("the recipient's key is unusable") from None
    cipher, nonce = context._cipher()
    return enc + cipher.encrypt(nonce, plaintext, None), context


class Recipient:
    def __init__(self, secret: bytes) -> None:
        self._secret, self.public = secret, crypto_scalarmult_base(secret)

    def open(self, info: bytes, sealed: bytes) -> tuple[bytes, Context]:
        enc = sealed[:ENC_BYTES]
        try:
            context = Context(_agree(self._secret, enc), enc, self.public, info)
            cipher, nonce = context._cipher()
            return cipher.decrypt(nonce, sealed[ENC_BYTES:], None), context
        except (CryptoError, InvalidTag):
            raise ClientFault("the message does not open with this key") from None


def open_with_any(
    recipients: Iterable[Recipient], info: bytes, sealed: bytes
) -> tuple[bytes, Context]:
    """Each is tried in turn, so that nothing outside the seal need say which key it is for."""
    for recipient in recipients:
        with contextlib.suppress(ClientFault):
            return recipient.open(info, sealed)
    raise ClientFault("the message does not open with this key")


def _agree(secret: bytes, public: bytes) -> bytes:
    """libsodium refuses a point of small order, as the RFC asks, but trusts us with the length."""
    if len(public) != ENC_BYTES:
        raise CryptoError
    return crypto_scalarmult(secret, public)


@functools.lru_cache(maxsize=16)
def _schedule(info: bytes) -> bytes:
    no_psk = _extract(_OF_SUITE, b"", b"psk_id_hash", b"")
    return _BASE_MODE + no_psk + _extract(_OF_SUITE, b"", b"info_hash", info)


def _extract(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return HKDF.extract(_HASH, salt, suite + label + material)


def _expand(suite: bytes, key: bytes, label: bytes, info: bytes, size: int) -> bytes:
    return HKDFExpand(_HASH, size, size.to_bytes(2) + suite + label + info).derive(key)
