"""A group's signed word on its own members' codes. It needs no server: any issuer carries it.

A list names codes by their hashes, and holds no label. It never forgets a code or a revocation, so
an old one that is replayed undoes nothing, and two of them can be joined.
"""

from typing import Annotated, Self

from msgspec import Meta
from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.config import Name
from blindpair.protocol.drawing import HASHED

MOST_CODES = 5000  # that one list names, revoked ones included
MOST_BYTES = 800_000
_PURPOSE = "list of codes"

CodeHash = Annotated[str, Meta(pattern=rf"\A{HASHED}?[0-9a-f]{{64}}\Z")]
_LongCodeHash = Annotated[str, Meta(pattern=rf"\A{HASHED}[0-9a-f]{{64}}\Z")]


class CodeList(Message):
    """`revoked` and `caps` may also name codes that the office made for this group."""

    group: Name
    key: Bytes32
    serial: Count = 0
    made: frozenset[_LongCodeHash] = frozenset()
    revoked: frozenset[CodeHash] = frozenset()
    caps: dict[CodeHash, Count] = {}  # credits a month  # noqa: RUF012 (msgspec copies it)
    ends_short_codes: bool = False

    @property
    def is_too_long(self) -> bool:
        return len(self.made | self.revoked | self.caps.keys()) > MOST_CODES

    def joined(self, other: "CodeList") -> Self:
        """Two of one key. The later has the last word on the caps."""
        later, revoked = (
            self if self.serial >= other.serial else other,
            self.revoked | other.revoked,
        )
        return replace(
            self,
            serial=later.serial,
            made=self.made | other.made,
            revoked=revoked,
            caps={code: cap for code, cap in later.caps.items() if code not in revoked},
            ends_short_codes=self.ends_short_codes or other.ends_short_codes,
        )

    def succeeds(self, earlier: "CodeList") -> bool:
        is_later = self.key == earlier.key and self.serial > earlier.serial
        return is_later and self.joined(earlier) == self

    def signed_by(self, signer: Signer) -> bytes:
        return encode((body := encode(self), signer.sign(_PURPOSE, body)))


_decode_signed: Decoder[tuple[bytes, bytes]] = Decoder(tuple[bytes, Bytes64])
_decode_list: Decoder[CodeList] = Decoder(CodeList)


def open_list(signed: bytes) -> CodeList:
    """It is signed by the key that it names. The caller must still know that key as the group's."""
    body, signature = _decode_signed(signed)
    found = _decode_list(body)
    if found.is_too_long or not is_signed(found.key, signature, _PURPOSE, body):
        raise PeerFault("a list of codes is too long, or not properly signed")
    return found
