"""What the agreement asks of the process around it. A seat is known by its public key.

Each event of `Agreement` returns a list of effects, to be begun in their order.
"""

from dataclasses import dataclass
from typing import Protocol

from blindpair.ledger.agreement.messages import Certificate, Saved, Step


@dataclass(frozen=True)
class Head:
    """The last decided block, and the seats that decide the next."""

    height: int
    name: bytes
    seats: tuple[bytes, ...]
    certificate: Certificate | None = None  # A checkpoint may come without.


class Application(Protocol):
    """What blocks mean. Every method answers at once, and none raises, whatever a block holds."""

    def name(self, block: bytes) -> bytes:
        """Its hash, of 32 bytes."""

    def has_work(self) -> bool:
        """Whether anything waits for a block. Call `Agreement.wake` when that becomes true."""

    def has_room(self) -> bool:
        """Whether it keeps up with the decided blocks. Call `Agreement.wake` when it does again."""

    def propose(self, head: Head) -> bytes:
        """The paper's getValue: a valid block to follow `head`, even if nothing waits."""

    def is_valid(self, head: Head, block: bytes, late_s: float) -> bool:
        """It may read a clock: a block that a quorum has prevoted is not asked about again.

        It must allow for `late_s` on the way, which grows with the round.
        """

    def next_seats(self, head: Head, block: bytes) -> tuple[bytes, ...]:
        """Who decides the block after this valid one. It depends on the arguments alone."""

    def decided(self, block: bytes) -> None:
        """Its calls wait no longer. This comes before the next `has_work` or `propose`."""

    def head_at(self, height: int) -> Head | None:
        """An earlier head, if it is at hand. It serves only to notice a fork."""


@dataclass(frozen=True)
class Send:
    """Pass `data` to these seats' `Agreement.receive`. A link that is down or full may drop it."""

    to: tuple[bytes, ...]
    data: bytes


@dataclass(frozen=True)
class Save:
    """Sync this and every earlier `Decided`, and then call `Agreement.saved`.

    A crash must never leave it on the disk without those blocks. No other `Save` comes meanwhile.
    """

    saved: Saved


@dataclass(frozen=True)
class Timer:
    """Pass it to `Agreement.timeout` after `seconds`. It replaces the last of the same `step`."""

    step: Step | None  # None for the timer that sends the status again
    height: int
    round: int
    seconds: float


@dataclass(frozen=True)
class Decided:
    """Append the block to the journal, and carry it out. It needs no sync of its own."""

    block: bytes
    certificate: Certificate
    head: Head  # with this block as the last


@dataclass(frozen=True)
class Behind:
    """`seat` says that it has the block of `height`. It may lie, and may say so again and again.

    Keep at most one fetch open to each seat. Pass blocks to `Agreement.learn`, and the head of a
    checkpoint that a quorum signed to `Agreement.skip_to`.
    """

    seat: bytes
    height: int


@dataclass(frozen=True)
class Forked:
    """Two blocks were decided at `height`. Stop for good, say so, and keep the data."""

    height: int
    ours: bytes
    theirs: bytes


Effect = Send | Save | Timer | Decided | Behind | Forked
