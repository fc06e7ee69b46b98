"""Kept output: what may have left a gateway without reaching its client, sealed in the record.

Nobody can know whether a dead gateway's last replies arrived, so the meter counts them as sent. But
to send them again yields nothing new. So the next gateway does that, and the death costs nothing.

It is the output as the hosts sealed it, which only the client can read. Which part is kept follows
the client's polls, so it is sealed again, as a receipt is, and always has one size for an attempt.
"""

import struct
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from blindpair.base.hashing import expand
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES
from blindpair.protocol.polls import TOKENS_PER_REPLY, Stream

MOST_TOKENS = TOKENS_PER_REPLY

_HEAD = struct.Struct(">32sHHH")  # the manifest, the attempt's length, the index and the count
_IV_BYTES = 12
_TAG_BYTES = 16
MOST_BYTES = _IV_BYTES + _HEAD.size + 2 * MOST_TOKENS * SEALED_TOKEN_BYTES + _TAG_BYTES


class Kept(NamedTuple):
    length: int  # of its attempt
    stream: Stream


def seal(secret: bytes, nonce: bytes, serial: int, kept: Kept, room: int = MOST_TOKENS) -> bytes:
    """`nonce` is the attempt's, which must not use a `serial` twice. `room` is in output tokens."""
    stream, size = kept.stream, min(kept.length, room) * SEALED_TOKEN_BYTES
    plain = _HEAD.pack(stream.manifest, kept.length, stream.index, stream.count)
    plain += b"".join(side.ljust(size, b"\0") for side in stream.sealed)
    iv = serial.to_bytes(_IV_BYTES)
    return iv + _cipher(secret, nonce).encrypt(iv, plain, None)


def read(sealed: bytes, secret: bytes, nonce: bytes, most_sent: int) -> Kept | None:
    """As far as `most_sent`, which is what the meter counts. None if it does not open."""
    try:
        plain = _cipher(secret, nonce).decrypt(sealed[:_IV_BYTES], sealed[_IV_BYTES:], None)
        manifest, length, index, count = _HEAD.unpack_from(plain)
    except (InvalidTag, ValueError, struct.error):
        return None
    size = max(0, min(count, most_sent - index)) * SEALED_TOKEN_BYTES
    both = plain[_HEAD.size :]
    a, b = both[: len(both) // 2], both[len(both) // 2 :]
    return Kept(length, Stream(manifest, index, (a[:size], b[:size])))


def _cipher(secret: bytes, nonce: bytes) -> AESGCM:
    return AESGCM(expand("kept output", secret, nonce, size=32))
