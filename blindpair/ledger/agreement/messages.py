"""What seats send each other, and what each keeps on its disk. All of it is bounded."""

from collections.abc import Collection
from enum import IntEnum
from functools import lru_cache
from typing import Annotated

from msgspec import Meta

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.signing import is_signed
from blindpair.protocol.receipts import quorum

MAX_SEATS = 16
MAX_BLOCK_BYTES = 8 << 20
MAX_STATUS_BYTES = 8 << 10
MAX_PACKET_BYTES = MAX_BLOCK_BYTES + MAX_STATUS_BYTES + 128
NO_ROUND = -1
STATUS, VOTE = "ledger status", "ledger vote"  # what a signature is for

Height = Annotated[int, Meta(ge=0, lt=2**62)]
Round = Annotated[int, Meta(ge=NO_ROUND, lt=2**32)]
Block = Annotated[bytes, Meta(max_length=MAX_BLOCK_BYTES)]


class Step(IntEnum):
    PROPOSE = 0
    PREVOTE = 1
    PRECOMMIT = 2


class Vote(Message):
    """A prevote or precommit for the block of this name. A vote for nil needs no signature."""

    round: Count
    name: Bytes32
    signature: Bytes64


class Certificate(Message):
    """A quorum's votes in one round. Prevotes allow a lock, and precommits decide the block."""

    height: Height
    previous: Bytes32
    round: Count
    name: Bytes32
    signatures: Annotated[dict[Bytes32, Bytes64], Meta(max_length=MAX_SEATS)]


def ballot(ledger: bytes, step: Step, height: int, previous: bytes, at: int, name: bytes) -> bytes:
    """What a vote in round `at` signs. With the block before, it counts on one chain only."""
    return encode((ledger, step, height, previous, at, name))


@lru_cache(maxsize=1024)  # A vote comes again in each status.
def is_vote(seat: bytes, signature: bytes, content: bytes) -> bool:
    return is_signed(seat, signature, VOTE, content)


def is_certified(
    ledger: bytes, seats: Collection[bytes], it: Certificate, step: Step = Step.PRECOMMIT
) -> bool:
    """Whether a quorum of `seats` signed it. They must be the seats of its height."""
    content = ballot(ledger, step, it.height, it.previous, it.round, it.name)
    votes = [vote for vote in it.signatures.items() if vote[0] in seats]
    return len(votes) >= quorum(len(seats)) and all(is_vote(*vote, content) for vote in votes)


class Proposal(Message):
    round: Count
    name: Bytes32
    valid: Certificate | None  # the prevotes of the paper's validRound


class Progress(Message):
    """How far a seat has come at its height. Past a step, no vote means a vote for nil."""

    round: Round = NO_ROUND
    step: Step = Step.PROPOSE
    prevote: Vote | None = None
    precommit: Vote | None = None
    valid: Certificate | None = None  # never of an earlier round than its lock


class Status(Message):
    """All that a seat has to say, so that each makes up for any that were lost before it."""

    nonce: Bytes32  # new at each start
    number: Height  # counts up from that start
    # Those two, as last heard from each seat
    echoes: Annotated[dict[Bytes32, tuple[Bytes32, Height]], Meta(max_length=MAX_SEATS)]
    wants_reply: bool
    is_whole: bool
    height: Height  # which it is deciding
    last: Certificate | None  # the precommits of the height before
    proposal: Proposal | None
    progress: Progress
    held: Annotated[tuple[Bytes32, ...], Meta(max_length=MAX_SEATS + 2)]  # blocks, by name


class Packet(Message):
    status: Annotated[bytes, Meta(max_length=MAX_STATUS_BYTES)]
    signature: Bytes64
    block: Block | None


class Certified(Message):
    """A block with its prevotes: the paper's lockedValue and lockedRound, or the valid pair."""

    block: Block
    prevotes: Certificate


class Saved(Message):
    """What a seat must remember besides its blocks. A founder begins with `Saved(True)`."""

    is_whole: bool  # It was founded on this disk, or has caught up on it.
    height: Height = 0
    round: Round = NO_ROUND  # the last in which it may have voted for a block
    locked: Certified | None = None


decode_packet: Decoder[Packet] = Decoder(Packet)
decode_status: Decoder[Status] = Decoder(Status)
decode_certificate: Decoder[Certificate] = Decoder(Certificate)
decode_saved: Decoder[Saved] = Decoder(Saved)
