"""What an attempt's two hosts have signed: the output on which they agree."""

from blindpair.base.codec import Decoder
from blindpair.base.errors import PeerFault
from blindpair.gateway.messages import Delivery
from blindpair.mpc.job import Side
from blindpair.mpc.transcript import FINGERPRINT_BYTES
from blindpair.protocol.dispatch import MAX_TRANSCRIPT_BYTES, Tokens
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, hidden_tokens

_decode_tokens: Decoder[Tokens] = Decoder(Tokens)


class Conflict(PeerFault):
    """The hosts have signed different things for the output token at `index`."""

    def __init__(self, index: int) -> None:
        super().__init__("the hosts signed different output or round hashes")
        self.index = index


class _Signed:
    """By one host. Each attempt's is touched often and soon leaves the cache, so it is small."""

    __slots__ = ("fingerprints", "is_refused", "message_bytes", "messages", "sealed")

    def __init__(self) -> None:
        self.sealed = b""
        self.fingerprints = b""  # of the tokens that its partner has yet to sign
        # Kept encoded: millions of small objects would make the garbage collector's pauses long.
        self.messages: list[bytes] = []
        self.message_bytes = 0
        self.is_refused = False

    def append(self, delivery: Delivery, length: int) -> None:
        sent = len(self.sealed) // SEALED_TOKEN_BYTES
        count, odd_bytes = divmod(len(delivery.sealed), SEALED_TOKEN_BYTES)
        if odd_bytes or not 0 < count <= length - sent:
            raise PeerFault("the output has the wrong length")
        if delivery.index != sent:
            raise PeerFault("the output is out of order")
        if delivery.fingerprints is None:
            raise PeerFault("the host did not sign its output and round hashes")
        self.message_bytes += len(delivery.encoded)
        if self.message_bytes > MAX_TRANSCRIPT_BYTES:
            raise PeerFault("the transcript is too long")
        self.sealed += delivery.sealed
        self.fingerprints += delivery.fingerprints
        self.messages.append(delivery.encoded)


class Output:
    """What the two hosts have signed. `count` is how many output tokens they agree on.

    Honest hosts send the same hidden byte and the same round hashes for each token. So if two
    signed messages differ, one of them convicts its signer, and no client need have read either.
    """

    __slots__ = ("_a", "_b", "_length", "count")

    def __init__(self, length: int) -> None:
        self.count = 0
        self._length = length
        self._a, self._b = _Signed(), _Signed()

    def add(self, side: Side, delivery: Delivery) -> None:
        """Raises `PeerFault`, and then takes nothing more from that host."""
        a, b = self._a, self._b
        if (host := b if side else a).is_refused:
            return
        host.is_refused = True
        host.append(delivery, self._length)
        if count := min(len(a.sealed), len(b.sealed)) // SEALED_TOKEN_BYTES - self.count:
            if self._differ(count):
                a.is_refused = b.is_refused = True
                raise Conflict(self.count + next(n for n in range(count) if self._differ(n + 1)))
            self.count += count
            a.fingerprints = a.fingerprints[count * FINGERPRINT_BYTES :]
            b.fingerprints = b.fingerprints[count * FINGERPRINT_BYTES :]
        host.is_refused = False

    def close(self) -> None:
        """Nothing more is taken from either host, and so nothing held against it."""
        self._a.is_refused = self._b.is_refused = True

    def sent_by(self, side: Side) -> int:
        return len((self._b if side else self._a).sealed) // SEALED_TOKEN_BYTES

    def sealed(self, start: int, stop: int) -> tuple[bytes, bytes]:
        start, stop = start * SEALED_TOKEN_BYTES, stop * SEALED_TOKEN_BYTES
        return self._a.sealed[start:stop], self._b.sealed[start:stop]

    def messages(self, side: Side) -> tuple[Tokens, ...]:
        return tuple(map(_decode_tokens, (self._b if side else self._a).messages))

    def message_with(self, side: Side, index: int) -> Tokens | None:
        newest_first = map(_decode_tokens, reversed((self._b if side else self._a).messages))
        return next((tokens for tokens in newest_first if tokens.index <= index), None)

    def drop_evidence(self) -> None:
        """The signed messages take fifty times the memory of the output itself."""
        self._a.messages, self._b.messages = [], []

    def _differ(self, count: int) -> bool:
        """In the next so many tokens. The round hashes count too, or two colluders could blame
        each other for a canary."""
        a, b = self.sealed(self.count, self.count + count)
        size = count * FINGERPRINT_BYTES
        is_same = self._a.fingerprints[:size] == self._b.fingerprints[:size]
        return not is_same or hidden_tokens(a) != hidden_tokens(b)
