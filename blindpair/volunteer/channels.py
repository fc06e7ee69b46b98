"""How the volunteer's core names its links, and reaches them without touching a socket."""

import enum
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from blindpair.base.codec import Message
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.evidence import DealerCharge, HostCharge, Witness
from blindpair.protocol.notices import Complaint, ConflictNotice


class Peer(enum.IntEnum):
    """What the other end is to us. One machine may be several of these at once."""

    GATEWAY = enum.auto()
    HOST_A = enum.auto()  # our partner, who dials us
    HOST_B = enum.auto()  # our partner, whom we dial
    DEALER = enum.auto()  # it sends us preprocessing
    FED_HOST = enum.auto()  # we send it preprocessing


PARTNERS = (Peer.HOST_A, Peer.HOST_B)
DIALLED = (Peer.GATEWAY, Peer.HOST_B, Peer.FED_HOST)


class Channel(NamedTuple):
    peer: Peer
    key: bytes


@dataclass(frozen=True, repr=False)
class Submission:
    """For the judges of one view. `exhibits` is told how many chunks of preprocessing they want."""

    manifest: Manifest
    opening: HostCharge | DealerCharge | Witness
    exhibits: Callable[[int], Iterator[bytes]]


class Outbox(Protocol):
    """No call waits, fails, or calls back."""

    def send(self, channel: Channel, message: Message) -> None:
        """Does nothing if the channel is down."""

    def close(self, channel: Channel) -> None:
        """Nothing more is delivered from this link, not even its loss."""

    def submit(self, submission: Submission) -> None:
        """Visit a judge, once, if we are not too busy with others."""

    def report(self, notice: Complaint | ConflictNotice) -> None:
        """Tell the registries."""
