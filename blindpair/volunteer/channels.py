"""What the parts of a volunteer's core share: its links, its clock, and its requests."""

import enum
import math
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple, Protocol

from blindpair.base.codec import Message
from blindpair.base.signing import Signer
from blindpair.model.forms import AnyModel
from blindpair.mpc.dealer import Dealer
from blindpair.mpc.host import Host
from blindpair.mpc.job import Job, Side
from blindpair.protocol import committee_messages, dispatch
from blindpair.protocol.committee_messages import SILENCE_S, Ping, Pong
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import Draft, Ended, Outcome, Tokens
from blindpair.protocol.envelopes import Manifest, Seat, Terms
from blindpair.protocol.evidence import Charge, Witness
from blindpair.protocol.notices import ConflictNotice, Logged
from blindpair.protocol.roster import Roster
from blindpair.volunteer.pace import Pace

TICK_S = 0.25
_LONGEST_TICK_S = 2 * TICK_S


class Clock:
    """Stands still while we ourselves are frozen or starved of processor time.

    A peer's messages may be waiting unread in our own buffers then, so that time must not count
    against it. On an overloaded machine, every limit stretches with the load.
    """

    def __init__(self, monotonic: Callable[[], float]) -> None:
        # For our own signs of life. Others judge us by clocks that have not stood still.
        self.real_s = self._monotonic = monotonic
        self._ticked_at_s = monotonic()
        self._counted_s, self._woke_at_s = 0.0, -math.inf

    def now_s(self) -> float:
        return self._counted_s + min(self._monotonic() - self._ticked_at_s, _LONGEST_TICK_S)

    @property
    def woke_at_s(self) -> float:
        """The last time that we had stood still for so long that our peers gave up on us."""
        has_slept = self._monotonic() - self._ticked_at_s > SILENCE_S + _LONGEST_TICK_S
        return self.now_s() if has_slept else self._woke_at_s

    def tick(self) -> None:
        self._woke_at_s = self.woke_at_s
        self._counted_s, self._ticked_at_s = self.now_s(), self._monotonic()


class Peer(enum.IntEnum):
    """What the other end is to us. One machine may be several of these at once."""

    GATEWAY = enum.auto()
    HOST_A = enum.auto()  # our partner, who calls us
    HOST_B = enum.auto()  # our partner, whom we call
    DEALER = enum.auto()  # it sends us preprocessing
    FED_HOST = enum.auto()  # we send it preprocessing


PARTNERS = (Peer.HOST_A, Peer.HOST_B)

DECODERS: dict[Peer, Callable[[bytes], object]] = {
    Peer.GATEWAY: dispatch.decode_from_gateway,
    Peer.HOST_A: committee_messages.decode_from_partner,
    Peer.HOST_B: committee_messages.decode_from_partner,
    Peer.DEALER: committee_messages.decode_from_dealer,
    Peer.FED_HOST: committee_messages.decode_from_host,
}


class Channel(NamedTuple):
    peer: Peer
    key: bytes
    via: bytes = b""  # the forwarder, if a dealer and its host need one


NO_GATEWAY = Channel(Peer.GATEWAY, b"")  # It is never linked, so what is sent to it is dropped.


def partner_in(roster: Roster, key: bytes) -> Channel | None:
    if partner := roster.partner(key):
        return Channel(Peer.HOST_B if (key, partner) in roster.pairs else Peer.HOST_A, partner)
    return None


def standing_channels(directory: Directory, key: bytes) -> Iterator[Channel]:
    """Every gateway, and our partner of every epoch whose requests may still come."""
    for roster in directory.rosters.values():
        yield from (Channel(Peer.GATEWAY, gateway.key) for gateway in roster.listed(Role.GATEWAY))
        if partner := partner_in(roster, key):
            yield partner


@dataclass(frozen=True, repr=False)
class Submission:
    """For the judges of one view. `exhibits` is told how many chunks of preprocessing they want."""

    manifest: Manifest
    opening: Charge | Witness
    exhibits: Callable[[int], Iterator[bytes]]
    gateway: bytes
    is_objection: bool  # it rests on a client's word that a tag is wrong


class Outbox(Protocol):
    """No call waits, fails, or calls back before it has returned."""

    def send(self, channel: Channel, message: Message | bytes) -> None:
        """Does nothing if the channel is down. Bytes go as they are."""

    def close(self, channel: Channel) -> None:
        """Nothing more is delivered from this link, not even its loss."""

    def submit(self, submission: Submission) -> None:
        """Visit its judges, once there is room."""

    def report(self, notice: Logged | ConflictNotice) -> None:
        """Tell the registries: a conflict once, and any other notice until it counts."""

    def pass_on(self, partner: bytes, letter: bytes, then: Callable[[bool], None]) -> None:
        """By way of the registries. `then` is told whether they hear that partner."""

    def summon(self, dealer: bytes, then: Callable[[], None]) -> None:
        """Have the registries tell it to link to us. `then` is called only if they hear it."""

    def step_out(self, for_s: float) -> None:
        """Ask to be taken off the roster, and to be listed again after so long."""


PING_INTERVAL_S = 0.5
# A host has one partner, but a dealer for each request. Whatever of `SILENCE_S` has passed since a
# link's last ping or chunk is lost to a machine that pauses, and a long lot's chunks are far apart.
DEALER_PING_INTERVAL_S = 0.75
_ROUND_TRIPS_KEPT = 32
_WRAP_MS = 2**32


@dataclass
class _Liveness:
    heard_at_s: float
    pinged_at_s: float = -math.inf
    round_trips_ms: deque[int] = field(default_factory=lambda: deque(maxlen=_ROUND_TRIPS_KEPT))


class Watch:
    """Which links are up, which have fallen silent, and how far away their peers are."""

    def __init__(self, clock: Clock, outbox: Outbox) -> None:
        self._clock, self._outbox = clock, outbox
        self._liveness: dict[Channel, _Liveness] = {}

    def __contains__(self, channel: Channel) -> bool:
        return channel in self._liveness

    def channels(self, *peers: Peer) -> list[Channel]:
        return [channel for channel in self._liveness if channel.peer in peers]

    def add(self, channel: Channel) -> None:
        self._liveness[channel] = _Liveness(self._clock.now_s())

    def remove(self, channel: Channel) -> None:
        self._liveness.pop(channel, None)

    def hear(self, channel: Channel, message: object) -> None:
        liveness = self._liveness[channel]
        liveness.heard_at_s = max(liveness.heard_at_s, self._clock.now_s())  # An excuse stands.
        if isinstance(message, Ping) and channel.peer in PARTNERS:
            self._outbox.send(channel, Pong(message.sent_at_ms))
        elif isinstance(message, Pong):
            liveness.round_trips_ms.append((self._now_ms() - message.sent_at_ms) % _WRAP_MS)

    def excuse(self, channel: Channel, for_s: float) -> None:
        if liveness := self._liveness.get(channel):
            liveness.heard_at_s = self._clock.now_s() + for_s

    def spare_ping(self, channel: Channel) -> None:
        """Put off the next ping, since a chunk or a request for one has shown that we live."""
        if liveness := self._liveness.get(channel):
            liveness.pinged_at_s = self._clock.real_s()

    def round_trip_ms(self) -> int:
        """To our nearest partner. Each link's least counts, since the rest is queueing."""
        links = (self._liveness[partner] for partner in self.channels(*PARTNERS))
        return min((min(link.round_trips_ms, default=0) for link in links), default=0)

    def round_trips_ms(self, partner: Channel) -> Sequence[int]:
        return self._liveness[partner].round_trips_ms if partner in self else ()

    def tick(self) -> list[Channel]:
        """Ping the committee members, and return those that have been silent too long."""
        now_s, real_s, silent = self._clock.now_s(), self._clock.real_s(), []
        for channel, liveness in self._liveness.items():
            if channel.peer is Peer.GATEWAY:
                continue
            interval_s = PING_INTERVAL_S if channel.peer in PARTNERS else DEALER_PING_INTERVAL_S
            if real_s - liveness.pinged_at_s > interval_s - TICK_S / 2:
                liveness.pinged_at_s = real_s
                # Only a partner answers. To a dealer, the time would show how late this tick ran.
                self._outbox.send(channel, Ping(self._now_ms() if channel.peer in PARTNERS else 0))
            if now_s - liveness.heard_at_s > SILENCE_S:
                silent.append(channel)
        return silent

    def _now_ms(self) -> int:
        return int(1000 * self._clock.now_s()) % _WRAP_MS


ARRIVAL_S = 4.0
"""All members get their envelopes at one batch boundary, so none should take longer than this to
call."""


@dataclass(frozen=True)
class Engine:
    make_host: Callable[[Side, Signer, bytes, int], Host] = Host
    make_dealer: Callable[[AnyModel, Job, bytes, bytes, Signer], Dealer] = Dealer
    make_pace: Callable[[float], Pace] = Pace


@dataclass(eq=False, repr=False)
class Request:
    """Our part in one attempt. Only `gateway` and `given` change."""

    id: bytes
    manifest: Manifest
    model: AnyModel
    seat: Seat
    gateway: Channel  # the one that we answer to now: see `custody.py`
    started_at_s: float
    forwarder: bytes = b""  # of our side's preprocessing, if it needs one
    given: list[Draft] = field(default_factory=list)  # the output that a host has signed

    def __post_init__(self) -> None:
        self.origin = self.gateway  # the one that wrote its ticket

    @property
    def terms(self) -> Terms:
        return self.manifest.terms

    @property
    def host_seat(self) -> Seat:
        return Seat(self.seat.side)

    @property
    def partner_seat(self) -> Seat:
        return Seat(1 - self.seat.side)

    @property
    def dealer_seat(self) -> Seat:
        return Seat(Seat.DEALER_A + self.seat.side)

    @cached_property
    def feed(self) -> Channel:
        """The link that carries the preprocessing, from whichever end we are."""
        committee, side = self.terms.committee, self.seat.side
        if self.seat.is_host:
            return Channel(Peer.DEALER, committee.dealers[side], self.forwarder)
        return Channel(Peer.FED_HOST, committee.hosts[side], self.forwarder)

    @cached_property
    def partner(self) -> Channel:
        """Only a host has one."""
        return Channel(PARTNERS[self.partner_seat], self.terms.committee.hosts[self.partner_seat])

    @property
    def channels(self) -> list[Channel]:
        gateways = [] if self.gateway == NO_GATEWAY else [self.gateway]
        return [*gateways, self.feed, *([self.partner] if self.seat.is_host else [])]


def forwarder_of(directory: Directory, terms: Terms, seat: Seat) -> bytes:
    """For that seat's preprocessing, if it needs one. A lawful committee then has one."""
    host, dealer = terms.committee.hosts[seat.side], terms.committee.dealers[seat.side]
    return directory.forwarder_between(host, dealer, terms.epoch) or b""


class End(Protocol):
    def __call__(self, request: Request, outcome: Outcome, suspect: Seat | None = None) -> None:
        """Tell the gateway, free the seat, and `stop` the request. Only the first call counts."""


class Teller(Protocol):
    """Whatever a gateway hears about a request passes through this. See `trust.py`."""

    def tell(self, gateway: Channel, message: Tokens | Ended) -> None: ...

    def holds_back(self, gateway: Channel, message: Tokens | Ended) -> bool: ...


@dataclass(frozen=True, repr=False)
class Context:
    """What the core hands to each of its parts."""

    signer: Signer
    directory: Directory
    engine: Engine
    clock: Clock
    outbox: Outbox
    watch: Watch
    end: End
    teller: Teller
