"""The host's half of a volunteer: an engine for each partner, fed by each request's dealer."""

from collections import Counter
from statistics import fmean, median

from blindpair.base.errors import DealerFault
from blindpair.model.forms import Imported
from blindpair.mpc.attempt import Assignment
from blindpair.mpc.engines import engine_for
from blindpair.mpc.footprint import largest_chunk
from blindpair.mpc.host import (
    BARE,
    Aborted,
    ChunksDiffer,
    Disputed,
    Dropped,
    Event,
    Finished,
    Host,
    Released,
)
from blindpair.mpc.job import Side
from blindpair.mpc.replay import Record
from blindpair.mpc.transcript import Transcript, joined
from blindpair.protocol.committee_messages import (
    Contradiction,
    Frame,
    Preprocessing,
    Ready,
    Stop,
    Want,
)
from blindpair.protocol.dispatch import Draft, Outcome, Tokens
from blindpair.protocol.envelopes import HostSecrets, Seat, reply_key, seal_tokens
from blindpair.protocol.needs import LEAST_BYTES_PER_S
from blindpair.protocol.notices import DealersConflict
from blindpair.volunteer.channels import ARRIVAL_S, Channel, Context, Peer, Request
from blindpair.volunteer.complaints import Complaints
from blindpair.volunteer.disputes import Disputes
from blindpair.volunteer.haste import Haste
from blindpair.volunteer.pace import OVERHEAD_S, Pace, Promise, Window

# These are for a member that answers pings and does no work; a frozen one is caught far sooner.
# The dealer's is the shorter, so that the host it starves speaks before that host's partner does.
PREPROCESSING_S = 5.0
PROGRESS_S = 7.0
STARTING_S = 6.0  # added to both until the first token: a batch's prompts all fall due at once
# Only long prompts make such a frame, and a slow line needs longer for it than those limits allow.
_LARGE_FRAME_BYTES = 10**6
_LONGEST_EXCUSE_S = 20.0
_IMPORTED_BYTES_PER_S = 10**6  # No slower line could deal such a model's shortest answer in time.


class Hosted:
    """One request that we host: its preprocessing, its tokens, and whom it is waiting for."""

    def __init__(
        self, context: Context, request: Request, secrets: HostSecrets, record: Record
    ) -> None:
        self.request, self.dealer, self.partner = request, request.feed, request.partner
        self._context, self.record = context, record
        self._reply_key = reply_key(request.id, secrets.seed, secrets.input_key)
        self._chunks_fed = self._chunks_asked = self._tokens_sent = 0
        self._haste, self.has_asked = Haste(request.started_at_s), True  # for all that it wants
        self._unsent = bytearray()
        self._transcripts: list[Transcript] = []
        self._starved_at_s = self._progressed_at_s = request.started_at_s
        self._chunk_s = 0.0
        if isinstance(request.model, Imported):
            largest = largest_chunk(engine_for(request.model), request.terms.job)
            self._chunk_s = largest / _IMPORTED_BYTES_PER_S

    @property
    def is_starved(self) -> bool:
        return self._chunks_fed < self._chunks_asked

    @property
    def has_met_dealer(self) -> bool:
        return self._chunks_fed > 0

    @property
    def tokens_sent(self) -> int:
        return self._tokens_sent

    def is_hurried(self, now_s: float) -> bool:
        return self._haste.is_hurried(self._chunks_asked, self._chunks_fed, now_s)

    def note_turn(self, now_s: float) -> None:
        """Tokens are too rare to go by: a long prompt gives none, and a lot only at its end."""
        self._starved_at_s = self._progressed_at_s = now_s

    def want(self, limit: int) -> None:
        if limit > self._chunks_asked:
            self._haste.note_want(now_s := self._context.clock.now_s())
            if not self.is_starved:
                self._starved_at_s = now_s
            self._chunks_asked, self.has_asked = limit, False
            if self.is_hurried(now_s):
                self.ask_dealer()

    def ask_dealer(self) -> None:
        self.has_asked = True
        self._context.outbox.send(self.dealer, Want(self.request.id, self._chunks_asked))
        self._context.watch.spare_ping(self.dealer)

    def count_chunk(self) -> None:
        self._chunks_fed += 1
        self._starved_at_s = self._progressed_at_s = self._context.clock.now_s()

    def release(self, masked: int, transcript: Transcript) -> None:
        self._unsent.append(masked)
        self._transcripts.append(transcript)
        self._starved_at_s = self._progressed_at_s = self._context.clock.now_s()
        if not self._tokens_sent:
            self.flush()

    def flush(self) -> None:
        if draft := self.take_tokens():
            tokens = Tokens.signed(self._context.signer, *draft)
            self._context.teller.tell(self.request.gateway, tokens)

    def take_tokens(self) -> Draft | None:
        """The tokens that the gateway has not been sent."""
        if not self._unsent:
            return None
        index, transcript = self._tokens_sent, joined(self._transcripts)
        sealed = seal_tokens(self._reply_key, index, bytes(self._unsent))
        self._tokens_sent += len(self._unsent)
        self._unsent.clear()
        self._transcripts.clear()
        self.request.given.append(Draft(self.request.id, index, sealed, transcript))
        return self.request.given[-1]

    def dismiss_dealer(self) -> None:
        is_finished = self._tokens_sent == self.request.terms.job.answer_length
        self._context.outbox.send(self.dealer, Stop(self.request.id, is_finished))

    def has_stalled(self, suspect: Seat) -> bool:
        """Whether its silence is its own doing. Until it starts, it may just lack its envelope."""
        return self.record.evidence() is not None if suspect.is_host else self.has_met_dealer

    def late_member(self, partner_excused_until_s: float) -> Seat | None:
        now_s, watch = self._context.clock.now_s(), self._context.watch
        extra_s = self._chunk_s + (0 if self._tokens_sent else STARTING_S)
        preprocessing_limit_s = PREPROCESSING_S + extra_s if self.dealer in watch else ARRIVAL_S
        progress_limit_s = PROGRESS_S + extra_s if self.partner in watch else ARRIVAL_S
        if self.is_starved and now_s - self._starved_at_s > preprocessing_limit_s:
            return self.request.dealer_seat
        if now_s - max(self._progressed_at_s, partner_excused_until_s) > progress_limit_s:
            return self.request.partner_seat
        return None


class Hosting:
    """An engine lives as long as one link to its partner, since both count that link's frames."""

    def __init__(
        self, context: Context, seats: int, disputes: Disputes, complaints: Complaints
    ) -> None:
        self._context, self._seats = context, seats
        self._disputes, self._complaints = disputes, complaints
        self.engines: dict[Channel, Host] = {}  # by partner
        self.paces: dict[Channel, Pace] = {}  # likewise
        self._excused_until_s: dict[Channel, float] = {}  # likewise
        self._hosted: dict[bytes, Hosted] = {}

    def promise(self, partner: Channel, each_s: float) -> Promise:
        """`each_s` is what one request's token costs this machine when nothing disturbs it."""
        return self._pace(partner).promise(*self._conditions(partner, each_s))

    def window(self, partner: Channel, each_s: float) -> Window:
        """Over all partners. A new one has seen nothing yet, but the machine is as full as ever."""
        shares = Counter(hosted.partner for hosted in self._hosted.values()) or {partner: 1}
        windows = [self._pace(it).window(*self._conditions(it, each_s)) for it in shares]
        return Window(*(fmean(part, [*shares.values()]) for part in zip(*windows, strict=True)))

    def _pace(self, partner: Channel) -> Pace:
        return self.paces.get(partner) or self._context.engine.make_pace(
            self._context.clock.real_s()
        )

    def _conditions(self, partner: Channel, each_s: float) -> tuple[Promise, int, int, float]:
        per_token = self._context.directory.config.rules.exchanges_per_token
        # Under load, all but the least is queueing, which the exchanges show.
        usual = min if self._hosted else median
        round_trip_ms = usual(self._context.watch.round_trips_ms(partner) or [0])
        undisturbed = Promise(per_token * round_trip_ms / 2000 + OVERHEAD_S, each_s)
        return undisturbed, per_token, len(self._hosted), self._context.clock.real_s()

    def start(self, request: Request, secrets: HostSecrets) -> None:
        engine = self._engine(request.partner)
        if len(engine) >= self._seats:  # dropped requests keep theirs until the partner has heard
            self._context.end(request, Outcome.FULL)
            return
        job, dealers = request.terms.job, request.terms.committee.dealers
        assignment = Assignment(
            request.id, job, secrets.seed, secrets.masked_input, secrets.input_key, dealers
        )
        record = engine.admit(request.model, assignment)
        hosted = self._hosted[request.id] = Hosted(self._context, request, secrets, record)
        hosted.want(engine.wanted(request.id))
        self._disputes.keep_hosted(request, secrets, record)

    def stop(self, request: Request) -> int:
        """Returns how many of the model's tokens we have signed for it, in all their bytes."""
        if not (hosted := self._hosted.pop(request.id, None)):
            return 0
        hosted.flush()
        hosted.dismiss_dealer()
        if hosted.partner in self.engines:
            self.engines[hosted.partner].drop(request.id)
            is_used = any(other.partner == hosted.partner for other in self._hosted.values())
            if not (is_used or hosted.partner in self._context.watch):
                del self.engines[hosted.partner]  # there is nobody to tell of the drops
                del self.paces[hosted.partner]
        return hosted.tokens_sent // request.model.alphabet.token_bytes

    def send_frame(self, partner: Channel) -> None:
        """Send this exchange's frame, if there is one and it has not gone yet."""
        if partner in self._context.watch and (frame := self.engines[partner].send()):
            self._context.outbox.send(partner, frame if frame.startswith(BARE) else Frame(frame))
            self.paces[partner].note_sent(len(self._hosted), self._context.clock.real_s())
            if len(frame) > _LARGE_FRAME_BYTES:
                self._excuse(partner, len(frame))

    def _excuse(self, partner: Channel, frame_bytes: int) -> None:
        """It sends as much, on a line that has a seat for at least half of our requests."""
        now_s, seats = self._context.clock.now_s(), max(1, len(self.engines[partner]) / 2)
        from_s = max(now_s, self._excused_until_s.get(partner, now_s))
        until_s = from_s + frame_bytes / (seats * LEAST_BYTES_PER_S)
        self._excused_until_s[partner] = min(until_s, now_s + _LONGEST_EXCUSE_S)

    def answer(self, partner: Channel, data: bytes) -> bytes | None:
        """The engine's short path."""
        engine, began_at_s = self.engines.get(partner), self._context.clock.real_s()
        if frame := None if engine is None else engine.answer(data):
            pace = self.paces[partner]
            pace.answered += 1
            pace.worked_s += self._context.clock.real_s() - began_at_s
        return frame

    def receive_frame(self, partner: Channel, frame: bytes) -> None:
        """Raises `PartnerFault`, after which that engine is of no more use."""
        engine, real_s = self._engine(partner), self._context.clock.real_s
        pace, began_at_s = self.paces[partner], real_s()
        engine.wake()
        self.send_frame(partner)
        events = engine.receive(frame)
        pace.note_exchanged(len(self._hosted), real_s())
        self.send_frame(partner)  # before all else, since the partner is waiting for it
        engine.idle()
        pace.worked_s += real_s() - began_at_s
        now_s = self._context.clock.now_s()
        for manifest in engine.begun:
            if hosted := self._hosted.get(manifest):
                hosted.note_turn(now_s)
                hosted.want(engine.wanted(manifest))
        for event in events:
            if not isinstance(event, Released):
                self._conclude(event)
            elif hosted := self._hosted.get(event.manifest):
                hosted.release(event.masked, event.transcript)

    def take_tokens(self, gateway: Channel) -> list[Tokens]:
        its_own = (hosted for hosted in self._hosted.values() if hosted.request.gateway == gateway)
        drafts = [draft for hosted in its_own if (draft := hosted.take_tokens())]
        signed = Tokens.signed_together(self._context.signer, drafts)
        return [each for each in signed if not self._context.teller.holds_back(gateway, each)]

    def hurried_feeds(self) -> set[Channel]:
        now_s = self._context.clock.now_s()
        return {hosted.dealer for hosted in self._hosted.values() if hosted.is_hurried(now_s)}

    def greet_dealer(self, dealer: Channel) -> None:
        self._complaints.note_link(dealer)
        for hosted in self._hosted.values():
            if hosted.dealer == dealer:
                hosted.ask_dealer()

    def receive_from_dealer(self, dealer: Channel, message: Ready | Preprocessing | Stop) -> None:
        hosted = self._hosted.get(message.manifest)
        if hosted is None or hosted.dealer != dealer:
            return  # it has ended here, or not yet begun
        if isinstance(message, Ready):
            hosted.ask_dealer()
        elif isinstance(message, Stop):
            self._context.end(hosted.request, Outcome.ABANDONED, hosted.request.dealer_seat)
        else:
            try:
                self.engines[hosted.partner].feed(message.manifest, message.chunk)
                hosted.count_chunk()
            except DealerFault:
                self._give_up(hosted, Outcome.MISBEHAVED, hosted.request.dealer_seat)

    def lose(self, channel: Channel, outcome: Outcome) -> None:
        self.engines.pop(channel, None)
        self.paces.pop(channel, None)
        self._excused_until_s.pop(channel, None)
        is_deliberate = outcome is Outcome.MISBEHAVED
        for hosted in list(self._hosted.values()):
            if channel == hosted.partner:
                self._give_up(hosted, outcome, hosted.request.partner_seat)
            # A dealer that has sent nothing may just have closed an idle link, and dial again.
            elif channel == hosted.dealer and (hosted.has_met_dealer or is_deliberate):
                self._give_up(hosted, outcome, hosted.request.dealer_seat)

    def tick(self) -> None:
        for hosted in list(self._hosted.values()):
            if not hosted.has_asked:
                hosted.ask_dealer()
            self._note_absent_dealer(hosted.request)
            excused_until_s = self._excused_until_s.get(hosted.partner, 0.0)
            if (suspect := hosted.late_member(excused_until_s)) is not None:
                self._give_up(hosted, Outcome.SILENT, suspect)

    def _note_absent_dealer(self, request: Request) -> None:
        """Well before we would give up, since whoever does so first has the request cancelled."""
        is_late = self._context.clock.now_s() - request.started_at_s > ARRIVAL_S / 2
        if is_late and request.feed not in self._context.watch:
            self._complaints.of_absent_dealer(request)

    def _conclude(self, event: Event) -> None:
        """Blame is pursued even if the request has ended here, or a liar could sign and quit."""
        if not (request := self._disputes.request(event.manifest)):
            return
        outbox, end, partner = self._context.outbox, self._context.end, request.partner_seat
        match event:
            case Finished():
                end(request, Outcome.FINISHED)
            case Dropped():
                end(request, Outcome.ABANDONED, partner)
            case Aborted():
                self._complaints.of_breach(request, partner)
                end(request, Outcome.MISBEHAVED, partner)
            case Disputed():
                self._disputes.report(request, event.conflict)
                end(request, Outcome.DISPUTED, partner)
            case ChunksDiffer():
                self._complaints.publish(DealersConflict(request.manifest, event.signed_digests))
                outbox.send(request.feed, Contradiction(request.id, event.signed_digests))
                end(request, Outcome.CHUNKS_DIFFER)

    def _give_up(self, hosted: Hosted, outcome: Outcome, suspect: Seat) -> None:
        if outcome is Outcome.MISBEHAVED:
            self._complaints.of_breach(hosted.request, suspect)
        elif outcome is Outcome.SILENT and hosted.has_stalled(suspect):
            self._complaints.of_stall(hosted.request, suspect)
        elif outcome is Outcome.SILENT and suspect.is_host:
            self._complaints.of_absence(hosted.request)
        self._context.end(hosted.request, outcome, suspect)

    def _engine(self, partner: Channel) -> Host:
        if partner not in self.engines:
            side = Side.A if partner.peer is Peer.HOST_B else Side.B
            make_host, signer = self._context.engine.make_host, self._context.signer
            self.engines[partner] = make_host(side, signer, partner.key, self._seats)
            self.paces[partner] = self._context.engine.make_pace(self._context.clock.real_s())
        return self.engines[partner]
