"""What the hosting and the dealing half of a volunteer both work with."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from blindpair.base.signing import Signer
from blindpair.model.model import Model
from blindpair.mpc.dealer import Dealer
from blindpair.mpc.host import Host
from blindpair.mpc.job import Job, Side
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.envelopes import Manifest, Seat
from blindpair.volunteer.channels import Channel, Outbox, Peer
from blindpair.volunteer.clock import Clock
from blindpair.volunteer.watch import Watch

ARRIVAL_S = 4.0
"""All members get their envelopes at one batch boundary, so none should take longer than this to
call."""


@dataclass(frozen=True)
class Engine:
    make_host: Callable[[Model, Side, Signer, bytes, int], Host] = Host
    make_dealer: Callable[[Model, Job, bytes, bytes, Signer], Dealer] = Dealer


@dataclass(frozen=True, repr=False)
class Request:
    """Our part in one attempt."""

    id: bytes
    manifest: Manifest
    seat: Seat
    gateway: Channel
    started_at_s: float

    @property
    def host_seat(self) -> Seat:
        return Seat(self.seat.side)

    @property
    def partner_seat(self) -> Seat:
        return Seat(1 - self.seat.side)

    @property
    def dealer_seat(self) -> Seat:
        return Seat(Seat.DEALER_A + self.seat.side)

    def channel(self, seat: Seat) -> Channel:
        """The link from our seat to another."""
        key = self.manifest.terms.committee.members[seat]
        if not self.seat.is_host:
            return Channel(Peer.FED_HOST, key)
        peers = {Seat.HOST_A: Peer.HOST_A, Seat.HOST_B: Peer.HOST_B}
        return Channel(peers.get(seat, Peer.DEALER), key)


class End(Protocol):
    def __call__(self, request: Request, outcome: Outcome, suspect: Seat | None = None) -> None:
        """Tell the gateway, free the seat, and `stop` the request. Only the first call counts."""


@dataclass(frozen=True, repr=False)
class Context:
    model: Model
    signer: Signer
    engine: Engine
    clock: Clock
    outbox: Outbox
    watch: Watch
    end: End
