"""What callers and seats say to a seat, and what it replies. Any of it may come from a liar.

A link shows a seat the key at its other end. That is either another seat's, or a caller's, whose
first message must be `Hello`.
"""

from enum import Enum
from typing import Annotated

from msgspec import Meta, field

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.hashing import digest
from blindpair.ledger.agreement.messages import MAX_SEATS, Certificate
from blindpair.ledger.calls import Number, Request
from blindpair.ledger.succession import Decision, Signatures, Signed
from blindpair.protocol.config import PROTOCOLS

LONGEST_HOLD_S = 30.0
MOST_READ_BYTES = 1 << 20  # A larger one goes into a block.

_Hash = Annotated[bytes, Meta(max_length=32)]  # or empty


# Releases may differ in what a call does, so no seat may take a call or a vote from another's.
_PROTOCOL = f"of protocol {max(PROTOCOLS)}"


class Hello(Message):
    certificate: Annotated[bytes, Meta(max_length=4096)]
    signature: Annotated[bytes, Meta(max_length=128)]  # of the `greeting`


def greeting(ledger: bytes, seat: bytes, link_key: bytes) -> bytes:
    """It names both ends, so a seat can use it on no link of its own."""
    return digest(f"ledger link {_PROTOCOL}", ledger, seat, link_key)


class Order(Message, tag="order"):
    """Put this encoded `Call` in a block. The reply is a `Word`."""

    call: bytes


class Read(Message, tag="read"):
    """Answer from the books, with a `Word`."""

    name: Bytes32  # random
    request: Request
    hold_s: Annotated[float, Meta(ge=0, le=LONGEST_HOLD_S)] = 0.0  # of a watch


class Statement(Message):
    """What a seat signs, beside the root of the reply's tickets."""

    height: Number  # of the block that held the call; 0 for a read
    block: _Hash
    call: Bytes32
    reply: Bytes32

    def said(self, ledger: bytes) -> bytes:
        return digest("ledger statement", ledger, encode(self))


class Word(Message):
    """One seat's reply. It is signed if it comes from a block, or has tickets."""

    height: Number  # of its books
    version: Count  # of the seats in its books
    block: _Hash  # at that height, if that held the call
    reply: bytes
    root: _Hash
    signature: Annotated[bytes, Meta(max_length=64)]
    clock_s: Count = 0  # of a read: Unix time, as the seat would date a block

    def statement(self, name: bytes) -> Statement:
        height = self.height if self.block else 0
        return Statement(height, self.block, name, digest("ledger reply", self.reply))


class Confirmed(Message, tag="confirmed"):
    """A quorum's signatures on one reply. A caller shows its last one on each new link."""

    statement: Statement
    root: _Hash
    signatures: Signatures


class AskChanges(Message, tag="changes"):
    """Of the seats, after that version. The reply is a list of `Decision`."""

    version: Count


class AskStanding(Message, tag="ask-standing"):
    """Only the office and the seats' groups are told, since the books' size follows the load."""


class State(Enum):
    SERVING = "it serves"
    NO_QUORUM = "too few of the other seats can vote"
    CATCHING_UP = "it has started, and has not yet caught up with a quorum on whole disks"
    REFILLING = "it is filling its books, or a disk that was empty or damaged"
    FULL = "its disk is full, or takes no writes"
    STALLED = "its disk does not finish its writes"
    UNHEARD = "the other seats do not hear it, though it hears them; it must be able to call them"
    LAGGING = "its books fall behind those of the other seats"
    LACKS_BLOCKS = "it lacks a block that was confirmed; if all do, the office must restore"
    FORKED = "two blocks were decided at one height; keep every disk, and have the office restore"
    UNSEATED = "it is not one of the seats in force"
    AWAY = "it is not heard"


class Standing(Message, tag=f"standing {_PROTOCOL}"):
    """Each seat tells the others once a second, and with each block of a fold."""

    state: State
    height: Number
    version: Count  # of the seats that it knows
    clock_s: Count  # Unix time
    checkpoints: Annotated[tuple[Signed, ...], Meta(max_length=2)]  # certified, and its next
    fork: Certificate | None = None  # of its last block, if it has stopped for a rival
    used_bytes: Number = 0  # of its books
    applied: Number = 0  # the height of its books
    # What it has itself seen to be wrong with others, by their keys: `AWAY` or `LAGGING`
    faults: Annotated[dict[Bytes32, State], Meta(max_length=MAX_SEATS)] = field(
        default_factory=dict
    )


class Gossip(Message, tag=f"gossip {_PROTOCOL}"):
    packet: bytes  # of the agreement


class AskBlocks(Message, tag="blocks"):
    """From that height on. The reply is a list of `Decision`, empty if it no longer has them."""

    height: Number


class AskPiece(Message, tag="piece"):
    """Of a checkpoint, by a seat or for a backup. Piece 0 is the hashes of the others."""

    hash: Bytes32
    number: Count


FromCaller = Order | Read | Confirmed | AskChanges | AskStanding | AskPiece
FromSeat = Gossip | Standing | AskBlocks | AskPiece | AskChanges

MOST_DECISIONS = 256

decode_hello: Decoder[Hello] = Decoder(Hello)
_decode_from_caller: Decoder[FromCaller] = Decoder(FromCaller)
_decode_order: Decoder[Order] = Decoder(Order)
decode_from_seat: Decoder[FromSeat] = Decoder(FromSeat)
decode_word: Decoder[Word] = Decoder(Word)
decode_standing: Decoder[Standing] = Decoder(Standing)
decode_piece: Decoder[bytes] = Decoder(bytes)
decode_decisions: Decoder[list[Decision]] = Decoder(
    Annotated[list[Decision], Meta(max_length=MOST_DECISIONS)]
)


def decode_from_caller(frame: memoryview) -> FromCaller:
    """Only a call may be large, since millions of keys would take seconds to decode."""
    return (_decode_order if len(frame) > MOST_READ_BYTES + 1024 else _decode_from_caller)(frame)
