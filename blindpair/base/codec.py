"""Messages on the wire: MessagePack arrays, checked against their declared types."""

from typing import Annotated, Any, Generic, TypeVar, dataclass_transform

import msgspec

from blindpair.base.errors import BlindpairError, PeerFault
from blindpair.base.hashing import Buffer

T = TypeVar("T")

Bytes32 = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Bytes64 = Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]
Count = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


@dataclass_transform(frozen_default=True)
class Message(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    """Base of every message. Members of a union add `tag=...`. Contents never print.

    What came over a wire is in no cycle, so the garbage collector need not track it.
    """

    def __repr__(self) -> str:
        return f"<{type(self).__name__}>"


def encode(message: object) -> bytes:
    return msgspec.msgpack.encode(message)


class Decoder(Generic[T]):
    """Decodes one type, or a union of tagged ones, and blames `fault` for anything else."""

    def __init__(self, kind: type[T] | Any, fault: type[BlindpairError] = PeerFault) -> None:
        self._decoder = msgspec.msgpack.Decoder(kind)
        self._fault = fault

    def __call__(self, data: Buffer) -> T:
        try:
            message: T = self._decoder.decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise self._fault("malformed message") from None
        return message
