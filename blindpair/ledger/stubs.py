"""What a crowded ledger keeps of an old record: 21 bytes, in place of a thousand.

A row costs far more than that, so tokens whose digests begin alike share one. Its value,
a *sheet*, is their stubs one after another.
"""

import struct
from collections.abc import Mapping

from blindpair.base.errors import PeerFault
from blindpair.ledger.records import STUBS, TokenId
from blindpair.protocol.tickets import MARK_BYTES, Stub

KEY_DIGITS = 5  # of the digest, in hexadecimal
SHEET_BYTES = 4080  # An epoch's sheets then hold more than the whole ledger may.

# With the key's digits, 84 bits name a token, so no unspent one is mistaken for a spent one.
_NAME = slice(3, 11)
_ROW = struct.Struct(f">8sB{MARK_BYTES}sI")


def sheet_key(token: TokenId) -> str:
    return f"{STUBS}{token.epoch}/{token.digest.hex()[:KEY_DIGITS]}"


def name_of(token: TokenId) -> bytes:
    return token.digest[_NAME]


def find(sheet: bytes | None, token: TokenId) -> Stub | None:
    return read(sheet).get(name_of(token))


def added(sheet: bytes | None, token: TokenId, stub: Stub) -> bytes:
    """It takes the place of the token's earlier stub."""
    return _write(read(sheet) | {name_of(token): stub})


def joined(ours: bytes | None, theirs: bytes) -> bytes:
    """Each token keeps the stub with more tickets."""
    both = (*read(theirs).items(), *read(ours).items())
    return _write(dict(sorted(both, key=lambda each: each[1].number)))


def last_charged_at_s(sheet: bytes) -> int:
    return max((stub.charged_at_s for stub in read(sheet).values()), default=0)


def count(sheet: bytes) -> int:
    return len(sheet) // _ROW.size


def checked(sheet: bytes) -> bytes:
    if len(sheet) % _ROW.size:
        raise PeerFault("a sheet of stubs cannot be read")
    return sheet


def read(sheet: bytes | None) -> dict[bytes, Stub]:
    return {name: Stub(*fields) for name, *fields in _ROW.iter_unpack(checked(sheet or b""))}


def _write(stubs: Mapping[bytes, Stub]) -> bytes:
    return b"".join(_ROW.pack(name, *stub) for name, stub in sorted(stubs.items()))
