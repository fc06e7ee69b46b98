"""Oblivious HTTP (RFC 9458), with one suite: X25519, HKDF-SHA256 and AES-128-GCM.

One suite for all, because a choice of suites would sort clients into smaller anonymity sets. The
encapsulation hides content but not length (see `bhttp.pad`), and does not stop replays.
"""

import os
import struct
from collections.abc import Iterable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF, HKDFExpand

from blindpair.base.codec import Bytes32, Message
from blindpair.base.errors import ClientFault, PeerFault
from blindpair.base.hashing import digest
from blindpair.protocol import hpke

REQUEST_TYPE = "message/ohttp-req"
RESPONSE_TYPE = "message/ohttp-res"
KEYS_TYPE = "application/ohttp-keys"

GATEWAY_PATH = "/.well-known/ohttp-gateway"  # RFC 9540
RELAY_PREFIX = "/gateways/"

_HASH = SHA256()
_CONFIG_BYTES = 41
_HEADER_BYTES = 7
_RESPONSE_NONCE_BYTES = max(hpke.KEY_BYTES, hpke.NONCE_BYTES)

REQUEST_OVERHEAD_BYTES = _HEADER_BYTES + hpke.ENC_BYTES + hpke.TAG_BYTES
RESPONSE_OVERHEAD_BYTES = _RESPONSE_NONCE_BYTES + hpke.TAG_BYTES


def relay_path(gateway_name: bytes) -> str:
    """Where a relay takes requests for that gateway."""
    return RELAY_PREFIX + gateway_name.hex()


class KeyConfig(Message):
    """What a client needs to reach a gateway. It must come from the roster: a key that a
    gateway showed to only one client would mark that client."""

    public: Bytes32
    key_id: int = 1

    def encode(self) -> bytes:
        suites = struct.pack(">HH", hpke.KDF, hpke.AEAD)
        head = struct.pack(">BH", self.key_id, hpke.KEM)
        return head + self.public + len(suites).to_bytes(2) + suites

    @classmethod
    def decode(cls, data: bytes) -> "KeyConfig":
        """Accepts only what `encode` writes, which is the one suite."""
        if len(data) != _CONFIG_BYTES:
            raise PeerFault("malformed key configuration")
        config = cls(data[3 : 3 + hpke.ENC_BYTES], key_id=data[0])
        if config.encode() != data:
            raise PeerFault("the key configuration names another suite")
        return config

    def header(self) -> bytes:
        return struct.pack(">BHHH", self.key_id, hpke.KEM, hpke.KDF, hpke.AEAD)


def encode_key_configs(configs: Iterable[KeyConfig]) -> bytes:
    """The body of `KEYS_TYPE`."""
    encoded = (config.encode() for config in configs)
    return b"".join(len(config).to_bytes(2) + config for config in encoded)


class Exchange:
    """The secret that ties one response to one request. `enc` is unique to the request."""

    __slots__ = ("_secret", "enc")

    def __init__(self, context: hpke.Context) -> None:
        self.enc = context.enc
        self._secret = context.export(b"message/bhttp response", _RESPONSE_NONCE_BYTES)

    def name(self) -> bytes:
        """The same for a replay, and known only to the two ends."""
        return digest("exchange", self._secret)

    def seal_response(self, plaintext: bytes) -> bytes:
        response_nonce = os.urandom(_RESPONSE_NONCE_BYTES)
        cipher, nonce = self._cipher(response_nonce)
        return response_nonce + cipher.encrypt(nonce, plaintext, None)

    def open_response(self, data: bytes) -> bytes:
        cipher, nonce = self._cipher(data[:_RESPONSE_NONCE_BYTES])
        try:
            return cipher.decrypt(nonce, data[_RESPONSE_NONCE_BYTES:], None)
        except InvalidTag:
            raise PeerFault("the response was not sealed for this request") from None

    def _cipher(self, response_nonce: bytes) -> tuple[AESGCM, bytes]:
        extracted = HKDF.extract(_HASH, self.enc + response_nonce, self._secret)
        key = HKDFExpand(_HASH, hpke.KEY_BYTES, b"key").derive(extracted)
        return AESGCM(key), HKDFExpand(_HASH, hpke.NONCE_BYTES, b"nonce").derive(extracted)


def seal_request(config: KeyConfig, plaintext: bytes) -> tuple[bytes, Exchange]:
    """The client's half."""
    header = config.header()
    sealed, context = hpke.seal(config.public, _info(header), plaintext)
    return header + sealed, Exchange(context)


class GatewayKey:
    """The gateway's half, from the secrets that it holds. The first is the roster's.

    All have the same identifier, which a relay can read. So it cannot see who has the next key.
    """

    def __init__(self, *secrets: bytes) -> None:
        self.secrets, self._recipients = secrets, list(map(hpke.Recipient, secrets))
        self.public = self._recipients[0].public
        self.config = KeyConfig(self.public)
        self._header = self.config.header()

    def open_request(self, data: bytes) -> tuple[bytes, Exchange]:
        if not data.startswith(self._header):
            raise ClientFault("the request names a key or suite that this gateway does not have")
        plaintext, context = hpke.open_with_any(
            self._recipients, _info(self._header), data[_HEADER_BYTES:]
        )
        return plaintext, Exchange(context)


def _info(header: bytes) -> bytes:
    return b"message/bhttp request\0" + header
