"""A volunteer, without sockets or a clock of its own: links' events in, messages out."""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

from blindpair.base.errors import ClientFault, PeerFault
from blindpair.base.signing import Signer
from blindpair.model.forms import AnyModel
from blindpair.mpc.host import BARE
from blindpair.net.logs import Event, log, log_bug
from blindpair.protocol import dispatch
from blindpair.protocol.assignment import check_committee
from blindpair.protocol.committee_messages import (
    Contradiction,
    Frame,
    Preprocessing,
    Ready,
    Stop,
    Want,
)
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import MAX_BUNDLED, Bundle, Ended, FromVolunteer, Outcome
from blindpair.protocol.envelopes import Part, Seat, Terms, open_as_dealer, open_as_host
from blindpair.protocol.heartbeat import MOST_HOSTED
from blindpair.volunteer.capacity import Advertiser, Capacity, Nonces, seats_for
from blindpair.volunteer.channels import (
    DECODERS,
    PARTNERS,
    Channel,
    Clock,
    Context,
    Engine,
    Outbox,
    Peer,
    Request,
    Watch,
    forwarder_of,
    standing_channels,
)
from blindpair.volunteer.complaints import Complaints
from blindpair.volunteer.custody import Custody
from blindpair.volunteer.dealer import Dealing, Order
from blindpair.volunteer.disputes import Disputes
from blindpair.volunteer.host import Hosting
from blindpair.volunteer.memory import Lent, Memory
from blindpair.volunteer.openings import Openings
from blindpair.volunteer.tabs import Tabs
from blindpair.volunteer.trust import Trust

FEW_REQUESTS = 8
"""With more, news waits for the next advert. Gateways could not bear more from a busy network."""

_OBJECTION_S = 5.0
"""A client reads its last tokens after the committee is done. If we had left, a liar would go free.
"""

_LINGER_S = {Peer.FED_HOST: 5.0, Peer.DEALER: 10.0}
"""A dealer's link outlives its last request, since a dial costs 4 ms at each end. The host waits
the longer, so that it never hangs up just as the dealer starts a request."""


class Fault(Event):
    """A request ended here without an answer."""

    seat: Seat
    outcome: Outcome
    suspect: Seat | None


@dataclass(frozen=True, repr=False)
class Equipment:
    """All that a volunteer has before it meets anyone."""

    signer: Signer
    sealing_secrets: Mapping[bytes, bytes]  # by public key: they come and go
    models: Mapping[bytes, AnyModel]  # by digest: an amendment can bring another
    capacity: Capacity
    engine: Engine
    monotonic: Callable[[], float]
    unix_time: Callable[[], float]
    random_bytes: Callable[[int], bytes]
    lent: Lent | None = None  # with none, as in a trial, only the seats bound its memory


class Volunteer:
    """No method raises: a peer's fault costs that link, and our own bug as little as it can."""

    def __init__(self, equipment: Equipment, directory: Directory, outbox: Outbox) -> None:
        self._own, self._directory, self._outbox = equipment, directory, outbox
        self._clock = Clock(equipment.monotonic)
        self._watch = Watch(self._clock, outbox)
        self._nonces = Nonces(equipment.random_bytes)
        self._trust = trust = Trust(directory, self._clock, outbox, self._run, self._cancel)
        signer, engine, watch = equipment.signer, equipment.engine, self._watch
        context = Context(signer, directory, engine, self._clock, outbox, watch, self._end, trust)
        self._requests: dict[bytes, Request] = {}
        self._tabs = Tabs(context, self._nonces, self._requests)
        capacity, seats = equipment.capacity, seats_for(equipment.capacity.hosting)
        self._complaints = complaints = Complaints(context, equipment.unix_time)
        self._disputes = Disputes(context, seats, complaints)
        self._openings = Openings(context, equipment.sealing_secrets, self._disputes, complaints)
        self._hosting = Hosting(context, seats, self._disputes, self._complaints)
        self._dealing = Dealing(context, complaints)
        self._custody = Custody(context, seats, self._hosting.take_tokens, trust)
        paces = self._hosting.promise, self._hosting.window
        self._advertiser = Advertiser(
            context, capacity, self._nonces, self._requests.values(), *paces
        )
        if equipment.lent:
            held = equipment.models, self._requests.values(), self._disputes.recorded
            self._advertiser.memory = Memory(equipment.lent, *held, self._custody.kept_bytes)
        self._standing: set[Channel] = set()
        self._linger_until_s: dict[Channel, float] = {}
        self.take_summons = self._dealing.take_summons
        self.take_dealers_conflict = self._disputes.take_dealers_conflict
        self.earned, self.unfiled = self._tabs.earned, self._tabs.unfiled
        self.finished: Counter[Seat] = Counter()
        self._needed_until_s = 0.0

    def on_missed_link(self, then: Callable[[], None]) -> None:
        self._complaints.on_missed_link = then

    def count_hosted(self) -> int:
        """Gateways open by this, so work that one has yet to pay for is left out."""
        hosted = (it for it in self._requests.values() if it.seat.is_host)
        return min(MOST_HOSTED, sum(not self._trust.awaits(it.gateway, it.id) for it in hosted))

    def hosting(self) -> frozenset[bytes]:
        return frozenset(request.id for request in self._requests.values() if request.seat.is_host)

    @property
    def open_requests(self) -> int:
        return len(self._requests)

    def channels(self) -> set[Channel]:
        """The links that the roster and the manifests call for. No other is dialled or let in."""
        return self.sought().union(self._linger_until_s)

    def sought(self) -> set[Channel]:
        """Those of them that are worth making, and not only keeping."""
        in_use = (request.channels for request in self._requests.values())
        # A partner that has fallen silent on purpose would otherwise keep our engine's seats.
        standing = {it for it in self._standing if not self._complaints.has_caught((it.key,))}
        return standing.union(self._dealing.summoners, self._complaints.awaited, *in_use)

    def hurried_feeds(self) -> set[Channel]:
        return self._hosting.hurried_feeds() | self._dealing.hurried_feeds()

    def read_directory(self) -> None:
        self._standing = set(standing_channels(self._directory, self._own.signer.public))
        self._advertiser.read_directory()
        self._disputes.read_directory()

    def limit_to(self, model: bytes, capacity: Capacity) -> None:
        """For requests under that model. It may not be more than the equipment's."""
        self._advertiser.by_model[model] = capacity

    def note_line(self, bytes_per_s: float, forwarded_bytes_per_s: float) -> None:
        self._advertiser.line = bytes_per_s, forwarded_bytes_per_s

    def preparing(self) -> contextlib.AbstractContextManager[Callable[[], bool]]:
        return self._advertiser.preparing(self._requests)

    def drain(self) -> None:
        self._advertiser.withdraw()
        self._tell_gateways(at_once=True)

    @property
    def is_drained(self) -> bool:
        may_get_more = self._watch.channels(Peer.GATEWAY) and not self._advertiser.is_closed
        has_work = self._requests or self._openings.awaited or self._trust.awaited
        return not (has_work or may_get_more) and self._clock.now_s() >= self._needed_until_s

    def connect(self, channel: Channel) -> None:
        self._watch.add(channel)
        if channel.peer is Peer.GATEWAY:
            self._tell_gateways(at_once=True)
        elif channel.peer is Peer.DEALER:
            self._hosting.greet_dealer(channel)
        elif channel.peer is Peer.FED_HOST:
            self._complaints.note_link(channel)
        self._send_frames()

    def disconnect(self, channel: Channel) -> None:
        self._cut(channel, Outcome.SILENT)
        self._send_frames()

    def receive(self, channel: Channel, data: bytes) -> None:
        try:
            if channel.peer in PARTNERS and data.startswith(BARE):
                self.note_life(channel)
                self._hosting.receive_frame(channel, data)
            else:
                message = DECODERS[channel.peer](data)
                self._watch.hear(channel, message)
                self._route(channel, message)
        except Exception as error:
            self._cut_for(error, channel)
        self._send_frames()

    def take_letter(self, partner: bytes, sealed: bytes) -> None:
        try:
            self._openings.take_letter(partner, sealed)
        except PeerFault:
            pass  # It counts as no answer.
        except Exception as bug:
            log_bug(bug)
        self._send_frames()

    def answer(self, partner: Channel, data: bytes) -> bytes | None:
        """Our next frame, if the engine has one for this at once. If not, `receive` must get it."""
        try:
            return self._hosting.answer(partner, data)
        except Exception as error:
            self._cut_for(error, partner)
            return None

    def note_life(self, channel: Channel) -> None:
        """Part of a message has come, which counts for as much as a ping."""
        self._watch.hear(channel, None)

    def note_rest(self, channel: Channel, for_s: float) -> None:
        """We shall leave that link unread, to keep our own limits. That is no silence of its."""
        self._watch.excuse(channel, for_s)

    def next_order(self, host: Channel) -> Order | None:
        """The chunk that is due to that host, if any. The shell asks when the link has room, and
        must compute and deliver it before it asks for that host's next.
        """
        return self._dealing.next_order(host)

    def deliver(self, order: Order) -> Preprocessing | None:
        """What to send for an order that has been computed."""
        with self._confined_to_request(order.deal.request):
            return self._dealing.deliver(order)
        return None

    def tick(self) -> None:
        self._clock.tick()
        self._nonces.tick(now_s := self._clock.now_s())
        lingering = {feed: at_s for feed, at_s in self._linger_until_s.items() if now_s < at_s}
        feeds = (request.feed for request in self._requests.values())
        self._linger_until_s = lingering | {feed: now_s + _LINGER_S[feed.peer] for feed in feeds}
        unwanted = set(self._watch.channels(*Peer)) - self.channels()
        for channel in {*self._watch.tick(), *unwanted}:
            self._cut(channel, Outcome.SILENT)
        self._trust.tick()
        self._custody.tick()
        self._tabs.tick(is_leaving=self._advertiser.is_closed and not self._trust.awaited)
        self._hosting.tick()
        self._dealing.tick()
        self._disputes.tick()
        self._openings.tick()
        self._complaints.tick(self._openings.awaited)
        self._end_unwanted()
        self._send_frames()
        self._tell_gateways(at_once=len(self._requests) <= FEW_REQUESTS)

    def _tell_gateways(self, *, at_once: bool) -> None:
        for gateway in self._watch.channels(Peer.GATEWAY):
            if at_once or self._advertiser.is_due(gateway):
                news: tuple[FromVolunteer, ...] = (*self._hosting.take_tokens(gateway),)
                news += (*self._advertiser.renew(gateway),)
                for start in range(0, len(news), MAX_BUNDLED):
                    self._outbox.send(gateway, Bundle(news[start : start + MAX_BUNDLED]))

    def _route(self, channel: Channel, message: object) -> None:
        match message:
            case Frame():
                self._hosting.receive_frame(channel, message.data)
            case Want() | Stop() if channel.peer is Peer.FED_HOST:
                self._dealing.receive(channel, message)
            case Ready() | Preprocessing() | Stop():
                if request := self._requests.get(message.manifest):
                    with self._confined_to_request(request):
                        self._hosting.receive_from_dealer(channel, message)
            case Contradiction():
                self._disputes.take_contradiction(channel, message)
            case _ if channel.peer is Peer.GATEWAY:
                self._obey(channel, message)

    def _obey(self, gateway: Channel, message: object) -> None:
        match message:
            case dispatch.Dispute():
                with contextlib.suppress(PeerFault):  # a client's bad proof must not cost the link
                    self._disputes.take_dispute(message)
            case dispatch.Forgone():
                self._tabs.open(gateway, message.manifest, message.voucher)
            case dispatch.Run():
                if self._tabs.open(gateway, message.part.manifest, message.voucher):
                    self._trust.take(gateway, message)
            case dispatch.Paid():
                self._trust.take(gateway, message)
            case dispatch.Cancel(manifest):
                self._trust.cancel(gateway, manifest)
            case dispatch.Filed(entry):
                self.unfiled.note_filed(gateway, entry)
            case dispatch.Adopt():
                self._custody.take(gateway, message)

    def _cancel(self, gateway: Channel, manifest: bytes) -> None:
        self._custody.cancel(gateway, manifest)
        if (request := self._requests.get(manifest)) and request.gateway == gateway:
            self._release(request)

    def _run(self, gateway: Channel, part: Part) -> None:
        manifest, terms = part.manifest.id(), part.manifest.terms
        if (refusal := self._refusal(gateway, manifest, terms, part.seat)) is not None:
            self._trust.tell(gateway, Ended(manifest, refusal))
            return
        model, now_s = self._own.models[terms.model], self._clock.now_s()
        via = forwarder_of(self._directory, terms, part.seat)
        request = Request(manifest, part.manifest, model, part.seat, gateway, now_s, via)
        self._requests[manifest], secrets = request, self._own.sealing_secrets.values()
        self._custody.begin(request, part.sealed_input)
        with self._confined_to_request(request):
            if request.seat.is_host:
                self._hosting.start(request, open_as_host(part, *secrets))
            else:
                master = open_as_dealer(part, *secrets)
                self._disputes.keep_dealt(request, master)
                self._dealing.start(request, master)

    def _refusal(
        self, gateway: Channel, manifest: bytes, terms: Terms, seat: Seat
    ) -> Outcome | None:
        is_for_us = terms.committee.members[seat] == self._own.signer.public
        # Then it is not the client's fault that we cannot open its envelope.
        is_lost = self._directory.lists_lost_key(self._own.signer.public, self._own.sealing_secrets)
        if is_lost or not (is_for_us and terms.model in self._own.models):
            return Outcome.DECLINED
        if not _is_lawful(self._directory, terms) or self._has_accused_member(terms):
            return Outcome.DECLINED
        if not self._nonces.use(gateway, terms.nonces[seat], manifest):
            return Outcome.STALE
        try:
            return None if self._advertiser.has_room_for(seat, terms) else Outcome.FULL
        except ClientFault:  # a job that cannot be run has no size
            return Outcome.BAD_ENVELOPE

    def _end(self, request: Request, outcome: Outcome, suspect: Seat | None = None) -> None:
        if request.id not in self._requests:
            return
        self._release(request, is_finished=outcome is Outcome.FINISHED)
        if outcome is Outcome.FINISHED:
            self.finished[request.seat] += 1
        else:
            log(Fault(request.seat, outcome, suspect))
        self._trust.tell(request.gateway, Ended(request.id, outcome, suspect))

    def _release(self, request: Request, *, is_finished: bool = False) -> None:
        del self._requests[request.id]
        self._needed_until_s = self._clock.now_s() + _OBJECTION_S
        self._disputes.note_end(request)
        half = self._hosting if request.seat.is_host else self._dealing
        self._tabs.note_end(request, half.stop(request))
        self._custody.note_end(request, is_finished=is_finished)

    def _end_unwanted(self) -> None:
        oldest_s = self._clock.now_s() - self._directory.longest_deadline_s
        for request in list(self._requests.values()):
            if request.started_at_s < oldest_s or self._has_accused_member(request.terms):
                self._end(request, Outcome.ABANDONED)

    def _has_accused_member(self, terms: Terms) -> bool:
        return self._complaints.has_caught(terms.committee.members)

    def _cut(self, channel: Channel, outcome: Outcome) -> None:
        self._outbox.close(channel)
        self._watch.remove(channel)
        self._advertiser.forget(channel)
        self._trust.lose(channel)
        self._hosting.lose(channel, outcome)
        self._dealing.lose(channel, outcome)
        self._custody.lose(channel)

    def _send_frames(self) -> None:
        for partner in list(self._hosting.engines):
            try:
                self._hosting.send_frame(partner)
            except Exception as error:
                self._cut_for(error, partner)

    def _cut_for(self, error: Exception, channel: Channel) -> None:
        if isinstance(error, PeerFault):
            self._cut(channel, Outcome.MISBEHAVED)
        else:
            log_bug(error)
            self._cut(channel, Outcome.BROKEN)

    @contextlib.contextmanager
    def _confined_to_request(self, request: Request) -> Iterator[None]:
        try:
            yield
        except ClientFault:
            self._end(request, Outcome.BAD_ENVELOPE)
        except Exception as bug:
            log_bug(bug)
            self._end(request, Outcome.BROKEN)


def _is_lawful(directory: Directory, terms: Terms) -> bool:
    """Whether this model may be run, and that epoch draw this committee. None may be evicted."""
    roster = directory.rosters.get(terms.epoch)
    if roster is None or not directory.config_of_model(terms.model):
        return False
    try:
        check_committee(roster, terms.committee)
    except PeerFault:
        return False
    is_fed = roster.topology.can_feed(members := terms.committee.members, directory.newest)
    return is_fed and not any(directory.verdict_on(roster[key]) for key in members)
