"""Applies decided blocks to the books, and signs each call's reply."""

import time
from collections import OrderedDict
from collections.abc import Callable

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger.books import Applied, Damaged, Snapshot
from blindpair.ledger.calls import Call, Head, Reply, Request, Seats, Stamped
from blindpair.ledger.rights import Caller
from blindpair.ledger.seat.checkpoints import Checkpoints
from blindpair.ledger.seat.disk import Part
from blindpair.ledger.seat.holdings import Holdings
from blindpair.ledger.wire import Word
from blindpair.net.logs import Event, log
from blindpair.protocol.receipts import Tree, sign_reply

_KEPT_BYTES, _WORD_BYTES = 32 << 20, 2048  # of replies, for calls that reach us after their block
_MOST_UNREAD = 4  # Further blocks are read back from the journal.
_KEPT_SHARE = 0.9  # with each block, of what earlier ones tell of our pace


class CallRefused(Event):
    role: str
    group: str
    reason: str


class Bookkeeper:
    def __init__(self, holdings: Holdings, checkpoints: Checkpoints) -> None:
        self._holdings, self.checkpoints = holdings, checkpoints
        self.books, self.worker, self.progress = (
            holdings.books,
            holdings.on_books,
            holdings.progress,
        )
        self.head = self.books.head  # Unlike the books' own, it changes only between our awaits.
        self.due_seats: Seats | None = None
        self.is_folding = False
        self.changed: set[str] = set()  # by the last block
        self.words: OrderedDict[bytes, Word] = OrderedDict()  # by each call's name
        self._words_bytes = 0
        self._unread: dict[int, bytes] = {}
        self._applied_bytes, self._applying_s = 0.0, 0.0  # of late

    @property
    def height(self) -> int:
        return self.head.height if self.head else -1

    @property
    def bytes_per_s(self) -> float:
        """Of blocks that we apply. It is by the time of day, so it falls on a crowded machine."""
        return self._applied_bytes / self._applying_s if self._applying_s else 0.0

    def take(self, height: int, block: bytes) -> None:
        """One that was just decided, and that the journal may not have yet."""
        if self.height < height <= self.height + _MOST_UNREAD:
            self._unread[height] = block

    async def run(self, on_progress: Callable[[], None]) -> None:
        holdings = self._holdings
        if self.head:
            self.due_seats = await self.worker.begin(lambda: self.books.due_seats)
        while True:
            on_progress()
            self.progress.beat()
            await self.progress.until(lambda: self.height < holdings.height)
            if blocks := await self._next_blocks():
                for block in blocks:
                    began_s = time.monotonic()
                    self._note(*await self.worker.begin(self._apply, block))
                    self._applied_bytes = _KEPT_SHARE * self._applied_bytes + len(block)
                    self._applying_s = _KEPT_SHARE * self._applying_s + time.monotonic() - began_s
                    self.progress.beat()
            else:
                await self._load()

    def answer(self, caller: Caller, name: bytes, request: Request) -> Word:
        """In the books' thread."""
        reply, head = self.books.answer(caller, request), self.books.head
        assert head
        return self._word(name, reply, head, b"")

    def refusal(self, call: Call, name: bytes) -> Word | None:
        """For a call that would only take room on every link and disk. In the books' thread."""
        if (head := self.books.head) and (refusal := self.books.foresee(call, int(time.time()))):
            return self._word(name, refusal, head, b"")
        return None

    async def _next_blocks(self) -> list[bytes]:
        if not self.head:
            return []
        self._unread = {at: block for at, block in self._unread.items() if at > self.height}
        if block := self._unread.get(self.height + 1):
            return [block]
        return [each.block for each in await self._holdings.since(self.height + 1)]

    async def _load(self) -> None:
        await self.progress.until(lambda: self.checkpoints.has_file)
        checkpoint = self.checkpoints.certified.checkpoint
        self.head = None

        def load() -> Seats:
            self.books.load(self.checkpoints.file(checkpoint), checkpoint.hash)
            return self.books.due_seats

        self.due_seats = await self.worker.begin(load, also=(Part.CHECKPOINTS,))
        self.head = self.books.head

    def _apply(self, block: bytes) -> tuple[Applied, dict[bytes, Word], Seats, Snapshot | None]:
        try:
            applied = self.books.apply(block)
        except PeerFault:
            raise Damaged("the books do not fit a block that a quorum has signed") from None
        head, replies = applied.head, applied.replies.items()
        words = {name: self._word(name, reply, head, head.name) for name, reply in replies}
        snapshot = self.books.snapshot() if applied.is_checkpoint_due else None
        return applied, words, self.books.due_seats, snapshot

    def _note(
        self, applied: Applied, words: dict[bytes, Word], due: Seats, snapshot: Snapshot | None
    ) -> None:
        self.head, self.due_seats = applied.head, due
        self.changed, self.is_folding = applied.changed, applied.is_folding
        while self._words_bytes > _KEPT_BYTES:
            self._words_bytes -= _size(self.words.popitem(last=False)[1])
        for name, word in words.items():
            self._words_bytes += _size(word) - _size(self.words.pop(name, None))
            self.words[name] = word
        for holder, reason in applied.complaints[:1]:
            log(CallRefused(holder.role, holder.group, reason))
        if snapshot:
            self.checkpoints.take(snapshot)

    def _word(self, name: bytes, reply: Reply, head: Head, block: bytes) -> Word:
        stamps = reply.stamps if isinstance(reply, Stamped) else []
        root = Tree(stamps, name).root if stamps else b""
        word = Word(head.height, head.seats.version, block, encode(reply), root, b"")
        if not (block or root):
            return word
        said = word.statement(name).said(self._holdings.succession.ledger)
        return replace(word, signature=sign_reply(self._holdings.signer, said, root))


def _size(word: Word | None) -> int:
    return _WORD_BYTES + len(word.reply) if word else 0
