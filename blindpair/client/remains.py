"""The tokens and draws in a file that a bad disk may have spoilt.

Each is found by its own MessagePack framing, so damage elsewhere does not hide it. One that is
damaged inside is dropped later, when its signature proves false.
"""

import contextlib
import re
from collections.abc import Iterator

from blindpair.base.codec import Decoder
from blindpair.base.errors import BadInput
from blindpair.protocol.privacy_pass import Credit, Draw

# [[key_id, nonce, signature], holder_secret]
_CREDIT = re.compile(rb"\x92\x93(?:\xc4\x20.{32}){2}\xc5\x01\x00.{256}\xc4\x20.{32}", re.DOTALL)
# [key, seed, count], up to the key's length
_DRAW_START = re.compile(rb"\x93\xc5(?=(..))", re.DOTALL)
_AROUND_KEY_BYTES = 39

_decode_credit: Decoder[Credit] = Decoder(Credit, BadInput)
_decode_draw: Decoder[Draw] = Decoder(Draw, BadInput)


def credits_in(data: bytes) -> tuple[Credit, ...]:
    return tuple(map(_decode_credit, _CREDIT.findall(data)))


def draws_in(data: bytes) -> Iterator[Draw]:
    for found in _DRAW_START.finditer(data):
        size = int.from_bytes(found[1]) + _AROUND_KEY_BYTES
        with contextlib.suppress(BadInput):
            yield _decode_draw(data[found.start() : found.start() + size])
