"""The journal and the books while they are open, each with the thread that works on it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Self

from blindpair.base.signing import Signer
from blindpair.ledger.books import Books
from blindpair.ledger.seat.disk import Disk, Part, Worker
from blindpair.ledger.seat.journal import Journal
from blindpair.ledger.seat.pulse import Pulse
from blindpair.ledger.succession import Decision, Signed, Succession

_MOST_UNWRITTEN_BYTES = 32 << 20


class Holdings:
    journal: Journal
    books: Books

    def __init__(
        self, disk: Disk, signer: Signer, succession: Succession, end: Callable[[Exception], None]
    ) -> None:
        self.disk, self.signer, self.succession, self.end = disk, signer, succession, end
        self.on_journal, self.on_books = Worker(end, Part.JOURNAL), Worker(end, Part.BOOKS)
        self.progress = Pulse()  # of the blocks, the books or the checkpoint
        self.height = 0  # of the last decided block, which the journal may still be writing
        self._unwritten_bytes = 0

    @contextlib.asynccontextmanager
    async def opened(self) -> AsyncIterator[Self]:
        with contextlib.ExitStack() as files:

            def open_journal() -> None:
                self.journal = Journal(self.disk.path(Part.JOURNAL), self.succession.first)
                files.callback(self.journal.close)

            def open_books() -> None:
                ledger = self.succession.ledger
                self.books = Books(self.disk.books_file(ledger), ledger)
                files.callback(self.books.close)

            try:
                await self.on_journal.begin(open_journal)
                await self.on_books.begin(open_books)
                self.height = self.journal.height
                yield self
            finally:
                await asyncio.gather(self.on_journal.close(), self.on_books.close())

    def append(self, decision: Decision) -> None:
        def written(_: object) -> None:
            self._unwritten_bytes -= len(decision.block)
            if self._unwritten_bytes + len(decision.block) > _MOST_UNWRITTEN_BYTES:
                self.progress.beat()

        self._unwritten_bytes += len(decision.block)
        self.on_journal.begin(self.journal.append, decision).add_done_callback(written)
        self.height = max(self.height, decision.certificate.height)
        self.progress.beat()

    async def make_room(self) -> None:
        """A seat whose disk stalls must take in no more blocks."""
        await self.progress.until(lambda: self._unwritten_bytes <= _MOST_UNWRITTEN_BYTES)

    async def since(self, height: int) -> list[Decision]:
        return await self.on_journal.begin(self.journal.since, height)

    async def rebase(self, base: Signed) -> None:
        await self.on_journal.begin(self.journal.rebase, base)
        self.height = max(self.height, base.checkpoint.head.height)

    def learn_seats(self, changes: Iterable[Decision]) -> bool:
        """They reach the disk before any later block does."""
        if is_new := self.succession.learn(changes):
            self.on_journal.begin(self.succession.save, self.disk.folder)
        return is_new
