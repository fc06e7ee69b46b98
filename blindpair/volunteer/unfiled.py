"""Our signed final counts, until a gateway says that the ledger has them. No I/O.

A count is true for good once it is signed, so even a disk that was rewound can hold no false one.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from blindpair.base.codec import Bytes32, Count, Decoder, encode
from blindpair.protocol.dispatch import Counted
from blindpair.volunteer.channels import Channel, Context, Peer

_AGAIN_S, _LONGEST_PAUSE_S = 15.0, 3600.0  # Each pause is twice the last.
_MOST_TRIES = (
    180  # which last a week. A ticket that was never saved has no entry to take its count.
)
_TRIES_AT_A_GATEWAY = 2  # Each further gateway learns the token's id.
_MOST_KEPT = 2**12  # of one gateway's attempts

_decode = Decoder[list[tuple[Bytes32, Counted, Count]]](list[tuple[Bytes32, Counted, Count]])


@dataclass(repr=False)
class _Kept:
    counted: Counted
    due_s: float
    tries: int = 0
    bearer: Channel | None = None  # the gateway that we last handed it to


class Unfiled:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._kept: dict[Channel, dict[bytes, _Kept]] = {}  # by gateway and entry, oldest first
        self.on_change: Callable[[], object] = lambda: None  # of what `stored` gives

    def __len__(self) -> int:
        return sum(map(len, self._kept.values()))

    @property
    def unsent(self) -> int:
        return sum(not kept.tries for _, kept in self._all())

    def stored(self) -> bytes:
        """It holds no time, and its order tells none."""
        rows = [(origin.key, kept.counted, kept.tries) for origin, kept in self._all()]
        return encode(sorted(rows, key=lambda row: row[1].count.nonce))

    def load(self, stored: bytes) -> None:
        """Raises `PeerFault` if it is damaged."""
        for origin, counted, tries in _decode(stored):
            self.add(Channel(Peer.GATEWAY, origin), counted, 0.0, tries)

    def add(self, origin: Channel, counted: Counted, due_s: float, tries: int = 0) -> None:
        kept = self._kept.setdefault(origin, {})
        kept[counted.count.nonce] = _Kept(counted, due_s, tries)
        if len(kept) > _MOST_KEPT:
            del kept[next(iter(kept))]
        self.on_change()

    def note_filed(self, gateway: Channel, entry: bytes) -> None:
        """Only one that we have handed it to may say so."""
        for kept in self._kept.values():
            if entry in kept and kept[entry].bearer == gateway:
                del kept[entry]
                self.on_change()

    def tick(self, *, is_leaving: bool) -> None:
        context, now_s = self._context, self._context.clock.now_s()
        if not (len(self) and (linked := context.watch.channels(Peer.GATEWAY))):
            return
        for origin, kept in list(self._all()):
            if now_s >= kept.due_s or (is_leaving and not kept.bearer):
                kept.due_s = now_s + min(_AGAIN_S * 2**kept.tries, _LONGEST_PAUSE_S)
                kept.tries += 1
                self.on_change()
            elif not kept.bearer or kept.bearer in linked:
                continue
            in_turn = sorted(linked, key=lambda it: (it != origin, it))
            kept.bearer = in_turn[(kept.tries - 1) // _TRIES_AT_A_GATEWAY % len(in_turn)]
            context.outbox.send(kept.bearer, kept.counted)
            if kept.tries >= _MOST_TRIES:
                del self._kept[origin][kept.counted.count.nonce]

    def _all(self) -> Iterator[tuple[Channel, _Kept]]:
        return ((origin, kept) for origin, each in self._kept.items() for kept in each.values())
