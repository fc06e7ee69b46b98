"""The ways in which some bytes might be read.

Zero bytes are dropped from every reading, and from whatever is sought. That makes one case of raw
bytes, UTF-16, UTF-32 and arrays of wide integers, in either byte order and at any alignment.
"""

import base64
import binascii
import bz2
import contextlib
import lzma
import re
import zlib
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Any

import numpy as np

LAYERS = 3  # of encoding upon encoding, such as base64 of gzip of JSON

_IS_TEXT = bytes(byte in b"\t\n\r" or 0x20 <= byte < 0x7F for byte in range(256))
_SHORTEST_TEXT = b"\1" * 14
_PACKED_BYTES_MAX, _UNPACKED_BYTES_MAX = 2**20, 2**24
_UNPACKERS: dict[bytes, Callable[[], Any]] = {
    **{b"\x78" + bytes([level]): zlib.decompressobj for level in b"\x01\x5e\x9c\xda"},
    b"\x1f\x8b\x08": lambda: zlib.decompressobj(wbits=31),
    b"BZh": bz2.BZ2Decompressor,
    b"\xfd7zXZ": lzma.LZMADecompressor,
}
_HEX = re.compile(rb"(?:[0-9a-fA-F]{2}(?:[ :,\n]{0,2}(?:0x)?)){12,}[0-9a-fA-F]?")
_NOT_HEX = re.compile(rb"0x|[ :,\n]")
_BASE64 = re.compile(rb"[A-Za-z0-9+/_-]{16,}")
_BASE32 = re.compile(rb"[A-Z2-7]{20,}")
_DECIMALS = re.compile(rb"(?:\d{1,3}[ ,;\n]{1,4}){11,}\d{1,3}")
_ESCAPE = re.compile(rb"(?:\\x|%)([0-9a-fA-F]{2})|\\u([0-9a-fA-F]{4})|\\(.)")
_URL_SAFE = bytes.maketrans(b"-_", b"+/")
_CONTROLS = {b"n": b"\n", b"r": b"\r", b"t": b"\t"}


def without_zeros(data: bytes) -> bytes:
    return data.translate(None, b"\0")


def readings(data: bytes, layers: int = LAYERS) -> Iterator[bytes]:
    yield (plain := without_zeros(data))
    if layers and len(plain) >= len(_SHORTEST_TEXT):
        for inner in chain([b"".join(_unpacked(data))], _decoded(list(_texts(plain)))):
            yield from readings(inner, layers - 1)


def _unpacked(data: bytes) -> Iterator[bytes]:
    for magic, unpacker in _UNPACKERS.items():
        for at in _places(data, magic):
            with contextlib.suppress(zlib.error, lzma.LZMAError, OSError):
                packed = memoryview(data)[at : at + _PACKED_BYTES_MAX]
                yield unpacker().decompress(packed, _UNPACKED_BYTES_MAX)


def _places(data: bytes, magic: bytes) -> list[int]:
    array = np.frombuffer(data, np.uint8)
    places = np.flatnonzero(array[: -len(magic)] == magic[0])
    for offset, byte in enumerate(magic[1:], 1):
        places = places[array[places + offset] == byte]
    return [int(at) for at in places]


def _texts(data: bytes) -> Iterator[bytes]:
    """Stretches of printable bytes. Noise has next to none, so it never meets the slow patterns."""
    marks, end = data.translate(_IS_TEXT) + b"\0", 0
    while (start := marks.find(_SHORTEST_TEXT, end)) >= 0:
        end = marks.index(0, start)
        yield data[start:end]


def _decoded(texts: list[bytes]) -> Iterator[bytes]:
    text = b"\xff".join(dict.fromkeys(texts))
    yield from _in_groups(_NOT_HEX.sub(b"", _all(_HEX, text)), 2, binascii.a2b_hex)
    yield from _in_groups(_all(_BASE64, text).translate(_URL_SAFE), 4, binascii.a2b_base64)
    yield from _in_groups(_all(_BASE32, text), 8, base64.b32decode)
    numbers = re.findall(rb"\d+", b" ".join(_DECIMALS.findall(text)))
    yield bytes(int(number) % 256 for number in numbers)
    escaped = (each for each in texts if b"\\" in each or b"%" in each)
    yield _ESCAPE.sub(_unescaped, b"\xff".join(escaped))


def _all(pattern: re.Pattern[bytes], text: bytes) -> bytes:
    return b"".join(pattern.findall(text))


def _in_groups(digits: bytes, size: int, decode: Callable[[bytes], bytes]) -> Iterator[bytes]:
    """From every offset, since we cannot know where an encoding began. All have the digit A."""
    for offset in range(min(size, len(digits))):
        yield decode(digits[offset:] + b"A" * ((offset - len(digits)) % size))


def _unescaped(escape: re.Match[bytes]) -> bytes:
    """A \\u escape comes out as big-endian UTF-16, in which prompts are sought too."""
    if digits := escape[1] or escape[2]:
        return binascii.a2b_hex(digits)
    return _CONTROLS.get(escape[3], escape[3])
