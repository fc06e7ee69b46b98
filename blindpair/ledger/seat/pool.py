"""The calls that wait for a block, and what a block must be to have our vote.

Under overload the queue stays here, where holders can take turns and a call can expire. Nothing
can be done about one in a decided block. So blocks are short, and few wait for the books.
"""

import contextlib
import time
from collections import OrderedDict, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.ledger.agreement.interface import Head as Place
from blindpair.ledger.agreement.messages import MAX_SEATS
from blindpair.ledger.calls import (
    MAX_BLOCK_BYTES,
    MAX_BLOCK_CALLS,
    PATIENCE_S,
    Block,
    Seats,
    block_name,
    decode_block,
)
from blindpair.ledger.credentials import Holder
from blindpair.ledger.seat.bookkeeper import Bookkeeper
from blindpair.ledger.seat.peers import Peers
from blindpair.ledger.succession import keys_of
from blindpair.protocol.receipts import quorum

CLOCK_SLACK_S = 10
_MOST_UNAPPLIED = 1  # blocks, while the next is agreed on
_BLOCK_S = 0.25  # A block takes no further call once it would take our books so long.
_FEWEST_BYTES, _MOST_BYTES = 128 << 10, 1 << 20  # at which it is full, whatever their pace
_FRESH_S = PATIENCE_S * 0.6  # The caller of an older call may be gone before it has the reply.
_KEPT_SHARE = 0.9  # with each block, of the bytes that a holder has had in earlier ones
_HOLDERS_CALLS = 32  # in one block
_ORDERED_BLOCKS = 64  # for which we know a call that our books have yet to reach
_CALLS_BYTES = MAX_BLOCK_BYTES - (32 << 10)
_REMEMBERED = 4096


class _Waiting(NamedTuple):
    call: bytes
    since_s: float


class Pool:
    """The agreement's `Application`."""

    def __init__(self, keeper: Bookkeeper, peers: Peers) -> None:
        self._keeper, self._peers = keeper, peers
        self._waiting: dict[Holder, dict[bytes, _Waiting]] = {}  # by their hashes, oldest first
        self._served = defaultdict[Holder, float](float)  # bytes, of late
        self._ordered: dict[bytes, int] = {}  # the heights of those in unapplied blocks
        self._places: OrderedDict[int, Place] = OrderedDict()
        self.height, self._name, self._seats = 0, b"", Seats(0, ())

    def stand_at(self, height: int, name: bytes, seats: Seats) -> None:
        self.height, self._name, self._seats = height, name, seats

    def remember(self, place: Place) -> None:
        self._places[place.height] = place
        if len(self._places) > _REMEMBERED:
            self._places.popitem(last=False)

    @contextlib.contextmanager
    def holding(self, holder: Holder, call: bytes) -> Iterator[None]:
        """A call waits here only for as long as its caller does."""
        key, waiting = digest("ledger pool", call), self._waiting.setdefault(holder, {})
        if self._ordered.get(key, 0) <= self._keeper.height:
            waiting.setdefault(key, _Waiting(call, time.monotonic()))
        try:
            yield
        finally:
            waiting.pop(key, None)

    def name(self, block: bytes) -> bytes:
        return block_name(block)

    def head_at(self, height: int) -> Place | None:
        return self._places.get(height)

    def has_work(self) -> bool:
        if self._seats_to_propose():  # Only books that are up to date can vouch for them.
            return self._keeper.height >= self.height
        has_chores = self._keeper.is_folding and not self._must_spare_books()
        return has_chores or any(self._waiting.values())

    def has_room(self) -> bool:
        return self.height - self._keeper.height <= _MOST_UNAPPLIED

    def propose(self, head: Place) -> bytes:
        seats = self._seats_to_propose() if self._keeper.height == self.height else None
        calls = [] if seats else self._fair_calls()
        is_light = self._keeper.is_folding and self._must_spare_books()
        at_s = int(self._peers.clock_s())
        return encode(
            Block(head.height + 1, self._name, at_s, seats or self._seats, calls, is_light)
        )

    def is_valid(self, head: Place, block: bytes, late_s: float = 0.0) -> bool:
        """A block that changes the seats has no calls, since every caller must keep it."""
        try:
            it = decode_block(block)
        except PeerFault:
            return False
        may_change = self._keeper.height == self.height and not it.calls
        return (
            (it.height, it.previous) == (head.height + 1, self._name)
            and -CLOCK_SLACK_S <= self._peers.clock_s() - it.at_s <= CLOCK_SLACK_S + late_s
            and (it.seats == self._seats or (may_change and it.seats == self._next_seats()))
        )

    def next_seats(self, head: Place, block: bytes) -> tuple[bytes, ...]:
        with contextlib.suppress(PeerFault):
            return keys_of(decode_block(block).seats)
        return head.seats

    def decided(self, block: bytes) -> None:
        it = decode_block(block)
        self.stand_at(it.height, block_name(block), it.seats)
        applied = self._keeper.height
        recent = max(applied, it.height - _ORDERED_BLOCKS)
        self._ordered = {key: at for key, at in self._ordered.items() if at > recent}
        for holder in self._served:
            self._served[holder] *= _KEPT_SHARE
        for call in it.calls:
            self._ordered[key := digest("ledger pool", call)] = it.height
            for holder, waiting in self._waiting.items():
                if waiting.pop(key, None):
                    self._served[holder] += len(call)

    def _must_spare_books(self) -> bool:
        """A liar can only slow chores to the pace of light blocks, which grows with their calls."""
        return self._keeper.height < self.height or self._peers.is_any_behind(self.height)

    def _next_seats(self) -> Seats | None:
        """Those that the books say are due, if the agreement would take them."""
        if not (due := self._keeper.due_seats) or due.version <= self._seats.version:
            return None
        old, new = set(keys_of(self._seats)), set(keys_of(due))
        is_one_step = max(len(new - old), len(old - new)) <= 1
        are_keys = 0 < len(new) == len(due.members) <= MAX_SEATS and {*map(len, new)} == {32}
        return due if is_one_step and are_keys else None

    def _seats_to_propose(self) -> Seats | None:
        """Once they could go on without the new one. Liars have a say in that, so no vote may."""
        if not (due := self._next_seats()):
            return None
        staying = set(keys_of(due)) & set(keys_of(self._seats))
        enough = min(quorum(len(due.members)), len(staying))
        return due if len(staying & self._peers.voters()) >= enough else None

    def _fair_calls(self) -> list[bytes]:
        """Each time, from the holder that has had least. Stale calls get only what is left."""
        fresh_s, turns = time.monotonic() - _FRESH_S, list[tuple[bool, float, int, bytes]]()
        for holder, waiting in self._waiting.items():
            served = self._served[holder]
            in_order = sorted(waiting.values(), key=lambda each: each.since_s < fresh_s)
            for call, since_s in in_order[:_HOLDERS_CALLS]:
                turns.append((since_s < fresh_s, served, len(call), call))
                served += len(call)
        full_bytes = min(max(_BLOCK_S * self._keeper.bytes_per_s, _FEWEST_BYTES), _MOST_BYTES)
        calls, size_bytes = list[bytes](), 0
        for *_, call in sorted(turns, key=lambda turn: turn[:3]):
            if size_bytes >= full_bytes or len(calls) == MAX_BLOCK_CALLS:
                break
            if size_bytes + len(call) <= _CALLS_BYTES:
                calls.append(call)
                size_bytes += len(call)
        return calls
