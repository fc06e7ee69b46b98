"""Brings the blocks, checkpoints and changes of seats that we lack.

Each proves itself, so any seat may be the source. None is waited for while another could serve.
"""

import asyncio
import contextlib
import os
import random
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Mapping

from blindpair.base.errors import PeerFault
from blindpair.ledger import wire
from blindpair.ledger.dialling import Dialler
from blindpair.ledger.seat.checkpoints import PIECE_BYTES, Checkpoints, piece_hash
from blindpair.ledger.seat.holdings import Holdings
from blindpair.ledger.seat.peers import Peers
from blindpair.ledger.seat.voting import Voting
from blindpair.ledger.succession import Checkpoint, Signed
from blindpair.net.logs import Event, log
from blindpair.net.member import background

_NEXT_SOURCE_S = 0.1  # Then another seat is asked as well.
_USELESS_S = 1.0  # for which a seat that had nothing to give is not asked again
_REPLY_S = 20.0


class Copying(Event):
    height: int
    size_bytes: int


class Fetcher:
    def __init__(
        self, holdings: Holdings, peers: Peers, voting: Voting, checkpoints: Checkpoints
    ) -> None:
        self._holdings, self._peers = holdings, peers
        self._voting, self._checkpoints = voting, checkpoints
        self._patience_s = _USELESS_S
        self._busy: set[bytes] = set()
        self._gap_below = 0  # A seat has dropped blocks that we lack, before this checkpoint.

    async def keep_fetching_blocks(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._peers.news.until(self._sources)
                self._busy.add(seat := random.choice(self._sources()))
                fetch = tasks.create_task(self._fetch(self._peers.diallers[seat]))
                await asyncio.wait([fetch], timeout=_NEXT_SOURCE_S)

    async def keep_copying_checkpoints(self) -> None:
        """Liars alone may have the latest, so each has its turn, and each lap is more patient."""
        while True:
            await self._peers.news.until(self._needs_checkpoint)
            tried, self._patience_s = set[Checkpoint](), _USELESS_S
            while self._needs_checkpoint():
                useful = self._useful()
                if untried := [each for each in useful if each.checkpoint not in tried]:
                    tried.add(untried[0].checkpoint)
                    await self._copy(untried[0])
                else:
                    tried, self._patience_s = set(), 2 * self._patience_s

    def _sources(self) -> list[bytes]:
        peers, version = self._peers, self._holdings.succession.seats.version
        ahead = self._voting.ahead | {
            seat
            for seat, it in peers.standings.items()
            if it.height > self._holdings.height or it.version > version
        }
        return [*(ahead & peers.diallers.keys()) - self._busy]

    async def _fetch(self, seat: Dialler) -> None:
        holdings, standing = self._holdings, self._peers.standings.get(seat.key)
        height, version = holdings.height, holdings.succession.seats.version
        self._voting.ahead.discard(seat.key)
        is_useful = False
        with contextlib.suppress(TimeoutError, PeerFault):
            async with asyncio.timeout(_REPLY_S):
                if standing and standing.version > version:
                    changes = await seat.ask(wire.AskChanges(version), wire.decode_decisions)
                    if holdings.learn_seats(changes or ()):
                        self._peers.follow()
                        self._voting.wake()
                found = await seat.ask(wire.AskBlocks(height + 1), wire.decode_decisions)
            if found == []:
                self._gap_below = max((each.height for each in self._useful()), default=0)
                self._peers.news.beat()
            for at, decision in enumerate(found or (), start=height + 1):
                if decision.certificate.height != at:
                    raise PeerFault("that is not the block that we asked for")
                self._voting.learn(decision)
                await holdings.make_room()
                await asyncio.sleep(0)
            is_useful = bool(found)
        await asyncio.sleep(0 if is_useful else _USELESS_S)
        self._busy.discard(seat.key)
        self._peers.news.beat()

    def _useful(self) -> list[Signed]:
        """The certified checkpoints that would fill our books or take us forward, latest first."""
        ours = self._checkpoints
        least = self._holdings.height + 1 if ours.has_file else ours.certified.height
        offered = filter(self._holdings.succession.is_certified, self._peers.checkpoints())
        found = {it.checkpoint: it for it in (ours.certified, *offered) if it.height >= least}
        return sorted(found.values(), key=lambda it: -it.height)

    def _needs_checkpoint(self) -> bool:
        """Blocks are fetched meanwhile, so a false word of a gap costs only the start of a copy."""
        is_wanted = not self._checkpoints.has_file or self._holdings.height < self._gap_below
        return is_wanted and bool(self._useful())

    async def _copy(self, signed: Signed) -> None:
        checkpoint, worker = signed.checkpoint, self._checkpoints.worker
        found: list[bytes] = []

        async def keep_hashes(_: int, piece: bytes) -> None:
            found.append(piece)

        if not await self._gather(signed, {0: checkpoint.pieces}, keep_hashes):
            return
        log(Copying(signed.height, checkpoint.size_bytes))
        hashes = {at // 32 + 1: found[0][at : at + 32] for at in range(0, len(found[0]), 32)}
        copy = self._holdings.disk.copy

        def write(number: int, piece: bytes) -> None:
            """Each is synced, since one sync of gigabytes would hold up the journal's."""
            with copy.open("r+b") as file:
                file.seek((number - 1) * PIECE_BYTES)
                file.write(piece)
                file.flush()
                os.fdatasync(file.fileno())

        def begin() -> None:
            with copy.open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, checkpoint.size_bytes)

        await worker.begin(begin)
        if await self._gather(signed, hashes, lambda *piece: worker.begin(write, *piece)):
            await self._checkpoints.take_copy(signed, found[0])
            self._voting.skip_to(checkpoint.head)
        else:
            await worker.begin(copy.unlink)

    async def _gather(
        self,
        signed: Signed,
        hashes: Mapping[int, bytes],
        keep: Callable[[int, bytes], Awaitable[None]],
    ) -> bool:
        """From all seats at once. A piece that one holds back comes round again to the others.

        In time it gives up, if an honest seat lacks the checkpoint and there is another.
        """
        missing, lacking, news = OrderedDict(hashes), set[bytes](), self._peers.news

        async def drain(seat: Dialler) -> None:
            while missing:
                missing.move_to_end(number := next(iter(missing)))
                asked = wire.AskPiece(signed.checkpoint.hash, number)
                piece = await seat.ask(asked, wire.decode_piece)
                if piece and piece_hash(piece) == hashes[number]:
                    lacking.discard(seat.key)
                    if number in missing:
                        await keep(number, piece)
                        missing.pop(number, None)
                else:
                    lacking.add(seat.key)
                    await asyncio.sleep(_USELESS_S / 4)
                news.beat()

        def is_over() -> bool:
            if not missing or not self._needs_checkpoint() or sources != self._peers.diallers:
                return True
            is_lacked = len(lacking) > self._holdings.succession.most_faulty
            others = [each for each in self._useful() if each.checkpoint != signed.checkpoint]
            return is_lacked and bool(others) and time.monotonic() > began_s + self._patience_s

        sources, began_s = dict(self._peers.diallers), time.monotonic()
        async with background(*map(drain, sources.values())):
            await news.until(is_over)
        return not missing
