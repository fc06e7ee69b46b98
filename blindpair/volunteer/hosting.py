"""The host's half: a `Pair` for each partner, fed by each request's own dealer."""

from blindpair.base.errors import DealerFault
from blindpair.mpc.events import Aborted, ChunksDiffer, Disputed, Dropped, Event, Finished, Released
from blindpair.protocol.committee_messages import Contradiction, Frame, Preprocessing, Ready, Stop
from blindpair.protocol.dispatch import Outcome, Tokens
from blindpair.protocol.envelopes import HostSecrets, Seat
from blindpair.protocol.notices import ConflictNotice
from blindpair.volunteer.channels import Channel
from blindpair.volunteer.complaints import Complaints
from blindpair.volunteer.context import Context, Request
from blindpair.volunteer.dealing import LINGER_S
from blindpair.volunteer.disputes import Disputes
from blindpair.volunteer.hosted import Hosted
from blindpair.volunteer.pair import Pair

# Longer than the dealer's own, so that we never hang up just as it starts a request.
_DEALER_LINGER_S = 2 * LINGER_S


class Hosting:
    def __init__(
        self, context: Context, seats: int, disputes: Disputes, complaints: Complaints
    ) -> None:
        self._context, self._seats = context, seats
        self._disputes, self._complaints = disputes, complaints
        self._pairs: dict[Channel, Pair] = {}
        self._hosted: dict[bytes, Hosted] = {}
        self._dealer_needed_at_s: dict[Channel, float] = {}

    def channels(self) -> set[Channel]:
        return {*self._dealer_needed_at_s, *(hosted.partner for hosted in self._hosted.values())}

    def start(self, request: Request, secrets: HostSecrets) -> None:
        hosted = self._pair(request.channel(request.partner_seat)).admit(request, secrets)
        self._hosted[request.id] = hosted
        self._disputes.keep_hosted(request, secrets, hosted.record)
        self._dealer_needed_at_s[hosted.dealer] = self._context.clock.now_s()

    def stop(self, request: Request) -> None:
        if hosted := self._hosted.pop(request.id, None):
            hosted.flush()
            hosted.dismiss_dealer()
            if pair := self._pairs.get(hosted.partner):
                pair.drop(request.id)
                if not pair.running and hosted.partner not in self._context.watch:
                    del self._pairs[hosted.partner]  # there is nobody to tell of the drops

    def partners(self) -> list[Channel]:
        return list(self._pairs)

    def send_frame(self, partner: Channel) -> None:
        self._pairs[partner].send()

    def receive_frame(self, partner: Channel, frame: Frame) -> None:
        for event in self._pair(partner).exchange(frame.data):
            if request := self._disputes.request(event.manifest):
                self._pursue(request, event)
            if hosted := self._hosted.get(event.manifest):
                self._handle(hosted, event)

    def take_tokens(self, gateway: Channel) -> list[Tokens]:
        its_own = (hosted for hosted in self._hosted.values() if hosted.request.gateway == gateway)
        drafts = [draft for hosted in its_own if (draft := hosted.take_tokens())]
        return Tokens.signed_together(self._context.signer, drafts)

    def greet_dealer(self, dealer: Channel) -> None:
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
                self._pairs[hosted.partner].feed(hosted, message.chunk)
            except DealerFault:
                self._give_up(hosted, Outcome.MISBEHAVED, hosted.request.dealer_seat)

    def lose(self, channel: Channel, outcome: Outcome) -> None:
        self._pairs.pop(channel, None)
        for hosted in list(self._hosted.values()):
            if channel == hosted.partner:
                self._give_up(hosted, outcome, hosted.request.partner_seat)
            # A dealer that has sent nothing may just have closed an idle link, and dial again.
            elif channel == hosted.dealer and hosted.has_met_dealer:
                self._give_up(hosted, outcome, hosted.request.dealer_seat)

    def tick(self) -> None:
        now_s, needed_at_s = self._context.clock.now_s(), self._dealer_needed_at_s
        for hosted in list(self._hosted.values()):
            needed_at_s[hosted.dealer] = now_s
            if (suspect := hosted.late_member()) is not None:
                self._give_up(hosted, Outcome.SILENT, suspect)
        self._dealer_needed_at_s = {
            dealer: at_s for dealer, at_s in needed_at_s.items() if now_s - at_s < _DEALER_LINGER_S
        }

    def _handle(self, hosted: Hosted, event: Event) -> None:
        request, end = hosted.request, self._context.end
        match event:
            case Released():
                hosted.release(event.masked, event.transcript)
            case Finished():
                end(request, Outcome.FINISHED)
            case Dropped():
                end(request, Outcome.ABANDONED, request.partner_seat)
            case Aborted():
                end(request, Outcome.MISBEHAVED, request.partner_seat)
            case Disputed():
                end(request, Outcome.DISPUTED, request.partner_seat)
            case ChunksDiffer():
                end(request, Outcome.CHUNKS_DIFFER)

    def _pursue(self, request: Request, event: Event) -> None:
        """Even if the request has ended here in the meantime, or a liar could sign and quit."""
        outbox = self._context.outbox
        match event:
            case Aborted():
                partner = request.channel(request.partner_seat)
                self._complaints.of_misconduct(request.manifest.terms, partner.key)
            case Disputed():
                outbox.report(ConflictNotice(request.manifest, event.conflict))
            case ChunksDiffer():
                dealer = request.channel(request.dealer_seat)
                outbox.send(dealer, Contradiction(request.id, event.signed_digests))

    def _give_up(self, hosted: Hosted, outcome: Outcome, suspect: Seat) -> None:
        terms = hosted.request.manifest.terms
        if outcome is Outcome.MISBEHAVED:
            self._complaints.of_misconduct(terms, terms.committee.members[suspect])
        elif outcome is Outcome.SILENT and hosted.has_stalled(suspect):
            self._complaints.of_stall(terms, terms.committee.members[suspect])
        self._context.end(hosted.request, outcome, suspect)

    def _pair(self, partner: Channel) -> Pair:
        if partner not in self._pairs:
            self._pairs[partner] = Pair(self._context, partner, self._seats)
        return self._pairs[partner]
