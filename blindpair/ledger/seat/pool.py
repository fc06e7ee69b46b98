"""The calls that wait for a block, and what a block must be to have our vote."""

import contextlib
import itertools
from collections import OrderedDict
from collections.abc import Iterator

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.ledger.agreement.interface import Head as Place
from blindpair.ledger.agreement.messages import MAX_SEATS
from blindpair.ledger.calls import (
    MAX_BLOCK_BYTES,
    MAX_BLOCK_CALLS,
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
_MOST_UNAPPLIED = 2  # blocks. Beyond that we begin no round, so a flood cannot outrun the books.
_HOLDERS_BYTES, _HOLDERS_CALLS = 1 << 20, 32  # in one block, unless its first call is larger
_CALLS_BYTES = MAX_BLOCK_BYTES - (32 << 10)
_REMEMBERED = 4096


class Pool:
    """The agreement's `Application`."""

    def __init__(self, keeper: Bookkeeper, peers: Peers) -> None:
        self._keeper, self._peers = keeper, peers
        self._waiting: dict[Holder, dict[bytes, bytes]] = {}  # by their hashes, oldest first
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
            waiting[key] = call
        try:
            yield
        finally:
            waiting.pop(key, None)

    def name(self, block: bytes) -> bytes:
        return block_name(block)

    def head_at(self, height: int) -> Place | None:
        return self._places.get(height)

    def has_work(self) -> bool:
        unapplied = self.height - self._keeper.height
        if self._seats_to_propose():  # Only books that are up to date can vouch for them.
            return unapplied <= 0
        has_chores = self._keeper.is_folding and not self._must_spare_books()
        return has_chores or (any(self._waiting.values()) and unapplied <= _MOST_UNAPPLIED)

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
        recent = max(applied, it.height - 4 * _MOST_UNAPPLIED)
        self._ordered = {key: at for key, at in self._ordered.items() if at > recent}
        for key in (digest("ledger pool", call) for call in it.calls):
            self._ordered[key] = it.height
            for waiting in self._waiting.values():
                waiting.pop(key, None)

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
        """Holders take turns, and those whose next call is small go first."""
        shares = [_share(each) for each in self._waiting.values() if each]
        calls, room = list[bytes](), _CALLS_BYTES
        for turn in itertools.zip_longest(*shares):
            for call in sorted(filter(None, turn), key=len):
                if len(call) <= room and len(calls) < MAX_BLOCK_CALLS:
                    calls.append(call)
                    room -= len(call)
        return calls


def _share(waiting: dict[bytes, bytes]) -> list[bytes]:
    calls = list(itertools.islice(waiting.values(), _HOLDERS_CALLS))
    sizes = itertools.accumulate(map(len, calls))
    return calls[: max(1, sum(size <= _HOLDERS_BYTES for size in sizes))]
