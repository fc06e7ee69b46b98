"""An attempt: one committee's work on one sealed question. It is all that a gateway remembers."""

import enum
import math
from collections import deque
from collections.abc import Collection

from blindpair.base.codec import Decoder
from blindpair.base.errors import PeerFault
from blindpair.gateway.handover import Handover
from blindpair.gateway.health import Volunteer
from blindpair.gateway.messages import Delivery
from blindpair.ledger import meter
from blindpair.ledger.records import TokenId
from blindpair.mpc.job import Side
from blindpair.mpc.transcript import FINGERPRINT_BYTES
from blindpair.protocol.dispatch import MAX_TRANSCRIPT_BYTES, TOKENS_PER_REPORT, Tokens
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat, hidden_tokens
from blindpair.protocol.polls import SERIES_BYTES, Ask, Refusal, Stream, Submit, companion_pass

# Longer than a volunteer waits, since it can say who fell silent and the gateway cannot.
_FIRST_TOKEN_WITHIN_S = 15.0
_NEXT_TOKEN_WITHIN_S = 8.0
_SILENCE_COUNTS_S = 5.0  # by then, a member would have reported a neighbour that is cut off
_MOST_LEAD_TOKENS = 64  # by which one honest host's reports may be ahead of its partner's
_MOST_COUNTED_LEAD_TOKENS = _MOST_LEAD_TOKENS + TOKENS_PER_REPORT
_GONE_AFTER_S = 5.0  # without a poll
_SPAN_S = 3.5  # a pace is measured over at least this long
_SPANS_JOINED = 4
_GLIMPSE_MARGIN = 1.5  # on a pace that was seen for less than a span, and may be a spurt

_decode_tokens: Decoder[Tokens] = Decoder(Tokens)


class State(enum.Enum):
    """An attempt passes through these in order, or skips to the last."""

    QUEUED = enum.auto()  # for a batch boundary; it can still be refused for free
    COUNTING = enum.auto()  # its first debit has left, and the ledger has yet to answer
    RUNNING = enum.auto()
    ENDED = enum.auto()


class Ending(enum.Enum):
    FINISHED = enum.auto()
    REFUSED = enum.auto()
    MEMBER_LOST = enum.auto()  # its link dropped, or it was evicted
    MEMBER_QUIT = enum.auto()  # it reported trouble, or sent output that fails a check
    BAD_ENVELOPE = enum.auto()
    OBJECTED = enum.auto()  # the client disputed a tag, or exposed a canary
    REPLACED = enum.auto()  # by a later attempt on its token, here or at another gateway
    SET_ASIDE = enum.auto()  # so that others can finish in time
    LATE = enum.auto()


class Conflict(PeerFault):
    """The hosts have signed different things for the output token at `index`."""

    def __init__(self, index: int) -> None:
        super().__init__("the hosts signed different output or round hashes")
        self.index = index


class Output:
    """What the two hosts have signed. `count` is how many output tokens they agree on.

    Honest hosts send the same hidden byte and the same round hashes for each token. So if two
    signed messages differ, one of them convicts its signer, and no client need have read either.
    """

    def __init__(self, length: int) -> None:
        self.count = 0
        self._length = length
        self._sealed = (bytearray(), bytearray())
        self._fingerprints = (bytearray(), bytearray())
        # Kept encoded: millions of small objects would make the garbage collector's pauses long.
        self._messages: tuple[list[bytes], list[bytes]] = ([], [])
        self._message_bytes = [0, 0]
        self._refused: set[Side] = set()

    def add(self, side: Side, delivery: Delivery) -> None:
        """Raises `PeerFault`, and then takes nothing more from that host."""
        if side in self._refused:
            return
        try:
            self._append(side, delivery)
            self._compare(min(map(len, self._sealed)) // SEALED_TOKEN_BYTES)
        except PeerFault as fault:
            self._refused |= set(Side) if isinstance(fault, Conflict) else {side}
            raise

    @property
    def reach(self) -> int:
        """How many either host has signed. The other may know them, whatever it reports."""
        return max(map(self.sent_by, Side))

    def sent_by(self, side: Side) -> int:
        return len(self._sealed[side]) // SEALED_TOKEN_BYTES

    def sealed(self, start: int, stop: int) -> tuple[bytes, bytes]:
        span = slice(start * SEALED_TOKEN_BYTES, stop * SEALED_TOKEN_BYTES)
        return bytes(self._sealed[Side.A][span]), bytes(self._sealed[Side.B][span])

    def messages(self, side: Side) -> tuple[Tokens, ...]:
        return tuple(map(_decode_tokens, self._messages[side]))

    def message_with(self, side: Side, index: int) -> Tokens | None:
        newest_first = map(_decode_tokens, reversed(self._messages[side]))
        return next((tokens for tokens in newest_first if tokens.index <= index), None)

    def drop_evidence(self) -> None:
        """The signed messages take fifty times the memory of the output itself."""
        self._messages = ([], [])
        self._fingerprints = (bytearray(), bytearray())

    def _append(self, side: Side, delivery: Delivery) -> None:
        sent = self.sent_by(side)
        count, odd_bytes = divmod(len(delivery.sealed), SEALED_TOKEN_BYTES)
        if odd_bytes or not 0 < count <= self._length - sent:
            raise PeerFault("the output has the wrong length")
        if delivery.index != sent:
            raise PeerFault("the output is out of order")
        if delivery.fingerprints is None:
            raise PeerFault("the host did not sign its output and round hashes")
        self._message_bytes[side] += len(delivery.encoded)
        if self._message_bytes[side] > MAX_TRANSCRIPT_BYTES:
            raise PeerFault("the transcript is too long")
        self._sealed[side].extend(delivery.sealed)
        self._fingerprints[side].extend(delivery.fingerprints)
        self._messages[side].append(delivery.encoded)

    def _compare(self, stop: int) -> None:
        if stop > self.count and self._differ(self.count, stop):
            raise Conflict(next(at for at in range(self.count, stop) if self._differ(at, at + 1)))
        self.count = stop

    def _differ(self, start: int, stop: int) -> bool:
        """The round hashes count too, or two colluders could blame each other for a canary."""
        a, b = map(hidden_tokens, self.sealed(start, stop))
        span = slice(start * FINGERPRINT_BYTES, stop * FINGERPRINT_BYTES)
        return a != b or self._fingerprints[Side.A][span] != self._fingerprints[Side.B][span]


class Pace:
    """Seconds a token of late. The mean since the start would show a slowdown too late to mend."""

    def __init__(self, queued_at_s: float) -> None:
        self.prompt_tokens: float | None = None  # the wait for output, in tokens of the first span
        self._queued_at_s = queued_at_s
        self.latest_s: float | None = None
        self.sustained_s: float | None = None  # the better of two spans: one pause says nothing
        # The count and the time at the ends of the latest spans that agree, and at the last output.
        self._marks: deque[tuple[int, float]] = deque(maxlen=_SPANS_JOINED + 1)
        self._last = (0, queued_at_s)

    def seen_s(self, since_s: float | None) -> float | None:
        """Even of an answer that ends within one span. One that came whole is timed `since_s`."""
        if self.latest_s or not self._marks:
            return self.latest_s
        if self._last[1] > self._marks[0][1]:
            return _GLIMPSE_MARGIN * _pace_between(self._marks[0], self._last)
        return _pace_between((0, since_s), self._last) if since_s else None

    def note(self, count: int, at_s: float) -> None:
        self._last = (count, at_s)
        if not self._marks:
            self._marks.append(self._last)
        before, started_at_s = start = self._marks[-1]
        if at_s - started_at_s < _SPAN_S:
            return
        # A span holds whole tokens, so it may be out by one. Between homes that is 7%, which is
        # more than their answers have to spare. So spans that differ by no more are taken together.
        if self.latest_s and abs(count - before - (at_s - started_at_s) / self.latest_s) > 1:
            self._marks.clear()
            self._marks.append(start)
        self._marks.append(self._last)
        pace_s = _pace_between(self._marks[0], self._last)
        if self.prompt_tokens is None:
            self.prompt_tokens = (started_at_s - self._queued_at_s) / pace_s
        self.sustained_s = self.latest_s and min(self.latest_s, pace_s)
        self.latest_s = pace_s


def _pace_between(first: tuple[int, float], last: tuple[int, float]) -> float:
    return (last[1] - first[1]) / (last[0] - first[0])


class Attempt:
    """It holds its members' seats from `take_seats` until `end`.

    Four counts of output tokens govern what a client gets. `output.count` have been produced,
    `allowed` are debited, and `sent` have left. `limit` is the most that ever will: at first the
    whole length, and lower once the attempt has failed. `handover` may hold some back for a while.
    """

    def __init__(
        self, submit: Submit, token: TokenId, nonce: bytes, members: list[Volunteer], now_s: float
    ) -> None:
        terms = submit.question.manifest.terms
        self.question = submit.question
        self.manifest = submit.question.manifest.id()
        self.holder = submit.question.manifest.holder
        self.committee = terms.committee
        self.epoch = terms.epoch
        self.model = terms.model
        self.length = terms.job.answer_length
        self.members = members
        self.seats = dict(zip(terms.committee.members, Seat, strict=True))
        self.is_retry = submit.is_retry
        self.series = _series_of(submit)
        # A newcomer that was admitted on its own may bring one more, as its second opinion.
        self.may_bring_another = not (submit.is_retry or submit.beside)
        self.companion_pass = companion_pass(submit.token)
        self.endorsement = b""  # of that pass, once it is counted
        self.companion: TokenId | None = None  # the one token that has come in by that
        self.has_moved_here = False  # a retry, and the first that this run counts for its token
        self.is_guest = False  # a second opinion that came in by a pass from another gateway
        self.is_cornered = False  # see `setbacks.py`
        self.left_s = submit.left_s
        self.queued_at_s = now_s
        self.gathered_at_s = math.inf  # its first boundary, which does not date its client's poll
        self.fetched_at_s = -math.inf
        self.was_held_back = False  # a retry, for a place to restart or for its balance
        self.deadline_s = now_s + submit.left_s
        self.state = State.QUEUED
        self.ending: Ending | None = None
        self.refusal: Refusal | None = None

        self.token = token
        self.name = meter.Attempt(submit.number, nonce, terms.committee.members)
        self.ordinal = 0  # among its token's attempts, from 1, once the ledger has counted it
        self.output = Output(self.length)
        self.allowed = 0
        self.sent = 0
        self.limit = self.length
        self.handover = Handover(submit.token.signature, nonce, self.length, submit.left_s)
        self.owed: Stream | None = None  # an earlier attempt's, for which this one was refused
        self.forgoes = b""  # the manifest of such output, if its client cannot read it
        self.setback: meter.Setback | None = None  # the worst
        # Its token could not pay for all of it as waste, and then for another. See `reach`.
        self.must_keep_in_step = False
        self._most_counted = self.length
        self.has_lost_reports = False  # by our own fault, so its pair may be lopsided and honest
        self.short_for_s = 0.0  # the balance has not covered it, while others' debits are recalled
        self.debited_for_s = 0.0  # it has been ended and all debited, and no more has left
        self.is_refused = False  # by the ledger, which will debit it no further
        self.was_declined = False  # by a member, or one was silent, so it may never have run
        self.is_settling = False
        self.is_forgotten = False

        self.pace = Pace(now_s)
        self.is_slow = False
        self.follows_a_move = False  # an earlier attempt on its token was left as slow
        self.offers_from_s = now_s
        # Since the last output. It is counted in batches, so our own pauses are nobody's silence.
        self.idle_s = 0.0
        self._delivered_at_s = [now_s, now_s]

    def note_debit(self, record: meter.Meter) -> None:
        """The ledger has saved one, and this is the record's newest attempt."""
        *earlier, ours = record.entries
        if not self.ordinal:
            made = sum(entry.made for entry in earlier)
            is_at_risk = made + 2 * self.length > 2 * record.allowance
            self.must_keep_in_step = is_at_risk and record.attempts < meter.MAX_ATTEMPTS
        self.allowed = ours.debited
        self.ordinal = record.attempts
        self.handover.saved(record)

    def take_seats(self) -> None:
        for seat in Seat:
            self.members[seat].seats[self.manifest] = (seat, self.length)

    @property
    def tokens_left(self) -> int:
        return self.length - self.output.count

    @property
    def is_lopsided(self) -> bool:
        return self.output.reach - self.output.count > _MOST_LEAD_TOKENS

    @property
    def reach(self) -> int:
        """How many output tokens count as made.

        What one host alone has signed is junk, or else its partner could pass it to the client. An
        attempt that must keep in step is cancelled by the first report that makes it lopsided. An
        honest host gets no further than that, so any more is junk. What both report after the end
        adds nothing either: it is never sent, and an accomplice would just leave it unreported.
        """
        most = min(self.output.count + _MOST_COUNTED_LEAD_TOKENS, self._most_counted)
        return min(self.output.reach, most) if self.must_keep_in_step else self.output.reach

    def shuts_out(self, submit: Submit) -> bool:
        """A relay may have kept a barred retry of the token's last question, of any number."""
        is_wanted = self.state is not State.ENDED or self.sent < self.output.count
        is_of_another_series = _series_of(submit) not in (b"", self.series)
        return submit.is_retry and is_of_another_series and is_wanted and not self.is_settling

    def awaits_retry(self, now_s: float) -> bool:
        """It ended unfinished, and its client has neither given it up nor gone elsewhere."""
        is_lost = self.state is State.ENDED and self.tokens_left > 0 and not self.is_settling
        return is_lost and now_s - self.fetched_at_s < _GONE_AFTER_S

    @property
    def silence_s(self) -> float:
        """For how long its output has stopped, if that is longer than any report takes."""
        return self.idle_s if self.output.count and self.idle_s > _SILENCE_COUNTS_S else 0.0

    @property
    def is_stalled(self) -> bool:
        if self.output.count:
            return self.idle_s > _NEXT_TOKEN_WITHIN_S
        # If every start is slow, a retry must outlast what its predecessor could not.
        return self.idle_s > _FIRST_TOKEN_WITHIN_S * (2 if self.is_retry else 1)

    def take(self, side: Side, delivery: Delivery, now_s: float) -> None:
        """Raises `PeerFault`, such as a `Conflict`."""
        before = self.output.count
        self.output.add(side, delivery)
        self._delivered_at_s[side] = now_s
        if self.output.count > before:
            # The hosts report out of step, and the count is only as fresh as the one behind.
            behind = side if self.output.sent_by(side) == self.output.count else 1 - side
            self.pace.note(self.output.count, self._delivered_at_s[behind])
            self.idle_s = 0.0

    def stream(self, index: int) -> Stream:
        """Nothing leaves but what both hosts have signed and the ledger has saved as debited."""
        stop = min(self.handover.stop(index), self.output.count, self.allowed, self.limit)
        if stop > self.sent:
            self.sent, self.debited_for_s = stop, 0.0
        return self._stream_between(index, stop)

    def kept(self, *, closes: bool = False) -> bytes:
        """For the receipt that was sealed last. Nothing after a wrong tag is worth keeping."""
        is_spoilt = self.ending is Ending.OBJECTED
        return self.handover.keep(
            lambda start, stop: self._stream_between(start, start if is_spoilt else stop), closes
        )

    def _stream_between(self, start: int, stop: int) -> Stream:
        return Stream(self.manifest, start, self.output.sealed(start, stop))

    def needs_successor(self, index: int, now_s: float) -> bool:
        """Whether a client that has just been sent the stream from `index` should move on."""
        if now_s < self.offers_from_s:
            return False
        if self.state is State.RUNNING:
            return (self.is_slow or self.is_stalled) and self.ordinal < meter.MAX_ATTEMPTS
        last = min(self.limit, self.output.count)
        if self.handover.is_over:
            last = min(last, self.handover.cap)
        return last < self.length and last <= min(self.allowed, self.handover.stop(index))

    def note_setback(self, suspects: Collection[bytes], points: int) -> None:
        if self.setback is None or points > self.setback.points:
            seats = sum(1 << self.seats[key] for key in suspects)
            self.setback = meter.Setback(seats, points, self.epoch)

    def brings_in(self, ask: Ask) -> bool:
        """Such an ask has a say in the limit, so it may need no more than this one did."""
        return ask.answer_length <= self.length and ask.left_s >= self.left_s

    def couple(self, seat: Seat, suspect: Seat | None) -> tuple[bytes, bytes]:
        """The two ends of the link on which `seat` had trouble. It can blame only its own links."""
        if seat.is_host and (suspect is None or suspect.is_host):
            return self.committee.hosts
        return self.committee.hosts[seat.side], self.committee.dealers[seat.side]

    def vacate(self, seat: Seat) -> bool:
        """Whether that member still had its seat."""
        return self.members[seat].seats.pop(self.manifest, None) is not None

    def end(self, ending: Ending) -> list[Seat]:
        """Returns the seats of those who must be told to stop."""
        is_cut_short = self.state is State.RUNNING and ending is not Ending.FINISHED
        self.state = State.ENDED
        self.ending = ending
        # A host's last words may still come, and a wrong tag among them must reach its client.
        self.limit = min(self.limit, max(self.output.reach, self.allowed))
        self._most_counted = max(self.limit, self.output.count + _MOST_COUNTED_LEAD_TOKENS)
        seated = [seat for seat in Seat if self.vacate(seat)]
        return seated if is_cut_short else []


def _series_of(submit: Submit) -> bytes:
    return submit.series.ljust(SERIES_BYTES) if submit.series else b""
