"""Datagrams beside a pair's link, so that a lost packet does not stop the pair. No I/O.

Hosts move in lock step, so both wait out each of TCP's retransmissions. Here a frame goes as
datagrams, with one to spare (journal/decisions/lost-packets.md). The peer gets the same frames in
the same order as by the link alone.

The link stays in charge. It brings the keys, and carries each frame that is large or is not
acknowledged in time. So whoever drops, repeats or reorders datagrams can only slow the pair.

Frames go by the link alone until the peer has proved that it hears us, by repeating a probe's
random challenge. A timeout cancels that proof, and each further one doubles the pause before the
next probe. So on a congested line it is TCP that sends, and backs off.
"""

import math
import struct
from collections import deque
from collections.abc import Callable
from typing import Annotated, NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.net import parity

MARK = b"\x7f"
"""Our own messages on the link begin so, and no others do."""

LARGEST_FRAME_BYTES = 48 * parity.PIECE_BYTES  # A longer burst needs TCP's care for the line.
WINDOW = 8  # frames on their way. In lock step that is two, and a ping or so.

_SHORTEST_PAUSE_S, _LONGEST_PAUSE_S = 0.1, 30.0
_ACKNOWLEDGED_PER_HALVING = 32  # So the pause grows if more than one frame in so many is late.
_PROBE_EVERY_S, _PROOF_LASTS_S = 5.0, 15.0  # Routers forget a silent port, some after 30 s.
_LEAST_SLACK_S = 0.05  # An acknowledgement may wait for the peer's other work.
_LONGEST_PATIENCE_S = 1.0  # well under the silence for which a peer is given up
_CHALLENGE_BYTES = 32
_NONCE_BYTES = 12
# How many frames we have taken; a piece of which frame, of what size, and its place.
_HEADER = struct.Struct("!IIHB")
_PROBE = (0, 0, 0)


class Opened(Message, tag="opened"):
    """Our datagrams come from this port, under this key. All our later frames are numbered."""

    port: Annotated[int, msgspec.Meta(ge=0, lt=2**16)]  # 0 if we can send none
    key: Bytes32


class Heard(Message, tag="heard"):
    challenge: Bytes32


class Carried(Message, tag="carried"):
    """Each earlier frame has been acknowledged, or has come by the link too."""

    number: Count
    frame: bytes
    taken: Count


class Taken(Message, tag="taken"):
    """An acknowledgement that had no frame to ride on."""

    taken: Count


_decode: Decoder[Opened | Heard | Carried | Taken] = Decoder(Opened | Heard | Carried | Taken)


class _Flying(NamedTuple):
    number: int
    frame: bytes
    sent_at_s: float


class _Probe(NamedTuple):
    challenge: bytes
    port: int
    sent_at_s: float


class Bypass:
    """For one link. `post` sends by the link, and `send_datagram` to a port of its far end."""

    is_needed = True
    """While it is not, the link carries all our frames, and only probes go as datagrams."""

    repaired = 0
    """The peer's frames that lacked a piece. Its reader may reset it."""

    def __init__(
        self,
        own_port: int,
        post: Callable[[bytes], None],
        send_datagram: Callable[[bytes, int], None],
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self._post, self._send_datagram, self._random_bytes = post, send_datagram, random_bytes
        self._sealing = AESGCM(key := random_bytes(32))
        self._opening: AESGCM | None = None
        self._nonces_used, self._latest_nonce = 0, b""

        self._peers_port = self._proven_port = 0
        self._probes: deque[_Probe] = deque(maxlen=8)
        self._probe_at_s = self._proven_until_s = -math.inf
        self._pause_s = self._unanswered_s = _SHORTEST_PAUSE_S
        self._round_trip_s = self._variation_s = 0.0

        self._sent = 0
        self._flying: deque[_Flying] = deque()
        self._taken, self._owes_word = 0, False
        self._whole: dict[int, bytes] = {}  # by number
        self._pieces: dict[int, tuple[int, dict[int, bytes]]] = {}  # likewise, with the size
        post(MARK + encode(Opened(own_port, key)))

    @property
    def due_s(self) -> float:
        """When `tick` next has something to do."""
        probe_at_s = self._probe_at_s if self._peers_port else math.inf
        return min(probe_at_s, self._late_at_s())

    def send(self, frame: bytes, now_s: float) -> None:
        number, self._sent, self._owes_word = self._sent, self._sent + 1, False
        has_room = 0 < len(frame) <= LARGEST_FRAME_BYTES and len(self._flying) < WINDOW
        self._flying.append(_Flying(number, frame, now_s))
        if self.is_needed and has_room and now_s < self._proven_until_s:
            for place, piece in enumerate(parity.cut(frame)):
                self._seal((number, len(frame), place), piece, self._proven_port)
        else:
            self.flush()

    def flush(self) -> None:
        """Hand the link all that has not been acknowledged."""
        while self._flying:
            number, frame, _ = self._flying.popleft()
            self._post(MARK + encode(Carried(number, frame, self._taken)))

    def tick(self, now_s: float) -> None:
        if now_s >= self._late_at_s():
            self.flush()
            self._probes.clear()
            self._proven_until_s, self._probe_at_s = -math.inf, now_s + self._pause_s
            self._pause_s = min(2 * self._pause_s, _LONGEST_PAUSE_S)
        if self._peers_port and now_s >= self._probe_at_s:
            self._probe(now_s)

    def take_message(self, data: bytes, now_s: float) -> None:
        """One that begins with `MARK`. Take all due frames before the next. Raises `PeerFault`."""
        match _decode(data[len(MARK) :]):
            case Opened(port, key) if not self._opening:
                self._opening, self._peers_port = AESGCM(key), port
            case Heard(challenge):
                self._note_heard(challenge, now_s)
            case Taken(taken):
                self._note_taken(taken, now_s)
            case Carried(number, frame, taken) if number <= self._taken:
                self._note_taken(taken, now_s)
                if number >= self._taken:
                    self._whole.setdefault(number, frame)
            case _:
                raise PeerFault("the message is out of step")

    def take_datagram(self, data: bytes, port: int, now_s: float) -> bool:
        """Whether it is our peer's. Anybody can send one, and none is answered by a datagram."""
        if not self._opening:
            return False
        nonce = data[:_NONCE_BYTES]
        try:
            plain = self._opening.decrypt(nonce, data[_NONCE_BYTES:], None)
            taken, number, size, place = _HEADER.unpack_from(plain)
        except (InvalidTag, ValueError, struct.error):
            return False
        piece = plain[_HEADER.size :]
        if nonce > self._latest_nonce:  # A repeat says nothing of now.
            self._latest_nonce, self._peers_port = nonce, port  # Its router may have chosen it.
            if not size and len(piece) == parity.PIECE_BYTES:
                self._post(MARK + encode(Heard(piece[:_CHALLENGE_BYTES])))
        self._note_taken(taken, now_s)
        if 0 < size <= LARGEST_FRAME_BYTES and 0 <= number - self._taken < WINDOW:
            self._add_piece(number, size, place, piece)
        return True

    def next_frame(self) -> bytes | None:
        """Once there is none, all are acknowledged: by what was sent meanwhile, or else now."""
        if (frame := self._whole.pop(self._taken, None)) is not None:
            self._owes_word |= self._pieces.pop(self._taken, None) is not None
            self._taken += 1
        elif self._owes_word:
            self._owes_word = False
            self._post(MARK + encode(Taken(self._taken)))
        return frame

    def _late_at_s(self) -> float:
        if not self._flying:
            return math.inf
        patience_s = self._round_trip_s + max(4 * self._variation_s, _LEAST_SLACK_S)
        return self._flying[0].sent_at_s + min(patience_s, _LONGEST_PATIENCE_S)

    def _probe(self, now_s: float) -> None:
        """It is as large as any datagram, so it tests the path too. And it opens our router."""
        challenge = self._random_bytes(_CHALLENGE_BYTES)
        self._probes.append(_Probe(challenge, self._peers_port, now_s))
        self._seal(_PROBE, challenge.ljust(parity.PIECE_BYTES, b"\0"), self._peers_port)
        self._unanswered_s = min(2 * self._unanswered_s, _PROOF_LASTS_S)
        self._probe_at_s = now_s + self._unanswered_s

    def _note_heard(self, challenge: bytes, now_s: float) -> None:
        if probe := next((each for each in self._probes if each.challenge == challenge), None):
            if now_s >= self._proven_until_s:  # What we knew of the line may be why we timed out.
                self._round_trip_s = now_s - probe.sent_at_s
                self._variation_s = self._round_trip_s / 2
            self._probes.clear()
            self._proven_port, self._proven_until_s = probe.port, probe.sent_at_s + _PROOF_LASTS_S
            self._probe_at_s, self._unanswered_s = now_s + _PROBE_EVERY_S, _SHORTEST_PAUSE_S

    def _note_taken(self, taken: int, now_s: float) -> None:
        """The round trip is smoothed as TCP's is (RFC 6298), from frames that went only once."""
        while self._flying and self._flying[0].number < taken:
            error_s = now_s - self._flying.popleft().sent_at_s - self._round_trip_s
            self._variation_s += (abs(error_s) - self._variation_s) / 4
            self._round_trip_s += error_s / 8
            eased_s = self._pause_s * 0.5 ** (1 / _ACKNOWLEDGED_PER_HALVING)
            self._pause_s = max(eased_s, _SHORTEST_PAUSE_S)

    def _add_piece(self, number: int, size: int, place: int, piece: bytes) -> None:
        size, pieces = self._pieces.setdefault(number, (size, {}))
        needed = parity.count_needed(size)
        if len(pieces) < needed and place <= needed and len(piece) == parity.piece_bytes(size):
            pieces[place] = piece
            if len(pieces) == needed:
                self.repaired += needed in pieces
                self._whole.setdefault(number, parity.join(pieces, size))

    def _seal(self, label: tuple[int, int, int], piece: bytes, port: int) -> None:
        self._nonces_used += 1
        nonce, header = self._nonces_used.to_bytes(_NONCE_BYTES), _HEADER.pack(self._taken, *label)
        self._send_datagram(nonce + self._sealing.encrypt(nonce, header + piece, None), port)
