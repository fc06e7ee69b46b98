"""What an attempt's two hosts have signed: the output on which they agree, and how fast it came."""

from collections import deque

from blindpair.base.codec import Decoder
from blindpair.base.errors import PeerFault
from blindpair.gateway.messages import Delivery
from blindpair.mpc.job import Side
from blindpair.mpc.transcript import FINGERPRINT_BYTES
from blindpair.protocol.dispatch import MAX_TRANSCRIPT_BYTES, Tokens
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, hidden_tokens

_SPAN_S = 3.5  # a pace is measured over at least this long
_SPANS_JOINED = 4
_GLIMPSE_MARGIN = 1.5  # on a pace that was seen for less than a span, and may be a spurt

_decode_tokens: Decoder[Tokens] = Decoder(Tokens)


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
