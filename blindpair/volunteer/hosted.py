"""One request that we host: its preprocessing, its tokens, and whom it is waiting for."""

from blindpair.mpc.replay import Record
from blindpair.mpc.transcript import Transcript, joined
from blindpair.protocol.committee_messages import Stop, Want
from blindpair.protocol.dispatch import Draft, Tokens
from blindpair.protocol.envelopes import HostSecrets, Seat, reply_key, seal_tokens
from blindpair.volunteer.context import ARRIVAL_S, Context, Request

# These are for a member that answers pings and does no work; a frozen one is caught far sooner.
# The dealer's is the shorter, so that the host it starves speaks before that host's partner does.
PREPROCESSING_S = 5.0
PROGRESS_S = 7.0
STARTING_S = 6.0  # added to both until the first token: a batch's prompts all fall due at once


class Hosted:
    def __init__(
        self, context: Context, request: Request, secrets: HostSecrets, record: Record
    ) -> None:
        self.request = request
        self.dealer = request.channel(request.dealer_seat)
        self.partner = request.channel(request.partner_seat)
        self._context, self.record = context, record
        self._reply_key = reply_key(request.id, secrets.seed, secrets.input_key)
        self._chunks_fed = self._chunks_asked = self._tokens_sent = 0
        self._unsent = bytearray()
        self._transcripts: list[Transcript] = []
        self._starved_at_s = self._progressed_at_s = request.started_at_s

    @property
    def is_starved(self) -> bool:
        return self._chunks_fed < self._chunks_asked

    @property
    def has_met_dealer(self) -> bool:
        return self._chunks_fed > 0

    def note_step(self) -> None:
        """Or the partner's dealer could have the partner blamed, by trickling out a long prompt."""
        self._progressed_at_s = self._context.clock.now_s()

    def want(self, limit: int) -> None:
        if limit > self._chunks_asked:
            if not self.is_starved:
                self._starved_at_s = self._context.clock.now_s()
            self._chunks_asked = limit
            self.ask_dealer()

    def ask_dealer(self) -> None:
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
            self._context.outbox.send(self.request.gateway, tokens)

    def take_tokens(self) -> Draft | None:
        """The tokens that the gateway has not been sent."""
        if not self._unsent:
            return None
        index, transcript = self._tokens_sent, joined(self._transcripts)
        sealed = seal_tokens(self._reply_key, index, bytes(self._unsent))
        self._tokens_sent += len(self._unsent)
        self._unsent.clear()
        self._transcripts.clear()
        return Draft(self.request.id, index, sealed, transcript)

    def dismiss_dealer(self) -> None:
        is_finished = self._tokens_sent == self.request.manifest.terms.job.answer_length
        self._context.outbox.send(self.dealer, Stop(self.request.id, is_finished))

    def has_stalled(self, suspect: Seat) -> bool:
        """Whether its silence is its own doing. Until it starts, it may just lack its envelope."""
        return self.record.evidence() is not None if suspect.is_host else self.has_met_dealer

    def late_member(self) -> Seat | None:
        now_s, watch = self._context.clock.now_s(), self._context.watch
        extra_s = 0 if self._tokens_sent else STARTING_S
        preprocessing_limit_s = PREPROCESSING_S + extra_s if self.dealer in watch else ARRIVAL_S
        progress_limit_s = PROGRESS_S + extra_s if self.partner in watch else ARRIVAL_S
        if self.is_starved and now_s - self._starved_at_s > preprocessing_limit_s:
            return self.request.dealer_seat
        if now_s - self._progressed_at_s > progress_limit_s:
            return self.request.partner_seat
        return None
