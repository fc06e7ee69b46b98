"""Brings the blocks, checkpoints and changes of seats that we lack.

Each proves itself, so any seat may be the source. None is waited for while another could serve.
"""

import asyncio
import contextlib
import os
import random
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from pathlib import Path

from blindpair.base.errors import PeerFault
from blindpair.ledger import wire
from blindpair.ledger.dialling import Dialler
from blindpair.ledger.seat.checkpoints import PIECE_BYTES, Checkpoints, piece_hash
from blindpair.ledger.seat.holdings import Holdings
from blindpair.ledger.seat.peers import Peers
from blindpair.ledger.seat.pulse import Pulse
from blindpair.ledger.seat.voting import Voting
from blindpair.ledger.succession import Checkpoint, Signed
from blindpair.ledger.wire import State
from blindpair.net.logs import Event, log
from blindpair.net.member import background

_NEXT_SOURCE_S = 0.1  # Then another seat is asked as well.
_USELESS_S = 1.0  # for which a seat that had nothing to give is not asked again
_REPLY_S = 20.0
_ASK_SILENT_EVERY_S = 3.0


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

    async def keep_asking_the_silent(self) -> None:
        """Seats that have replaced us dial us no more, so we would never hear of it."""

        async def ask(seat: Dialler) -> None:
            with contextlib.suppress(TimeoutError, PeerFault):
                async with asyncio.timeout(_ASK_SILENT_EVERY_S):
                    await self._learn_seats(seat)

        peers = self._peers
        while True:
            await asyncio.sleep(_ASK_SILENT_EVERY_S)
            silent = (it for key, it in peers.diallers.items() if peers.state_of(key) is State.AWAY)
            await asyncio.gather(*map(ask, silent))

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
                    await self._learn_seats(seat)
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

    async def _learn_seats(self, seat: Dialler) -> None:
        asked = wire.AskChanges(self._holdings.succession.seats.version)
        if self._holdings.learn_seats(await seat.ask(asked, wire.decode_decisions) or ()):
            self._peers.follow()
            self._voting.wake()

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
        """In time it gives up, if an honest seat lacks the checkpoint and there is another."""

        def gives_up(lacking: int) -> bool:
            if not self._needs_checkpoint() or sources != self._peers.diallers:
                return True
            is_lacked = lacking > self._holdings.succession.most_faulty
            others = [each for each in self._useful() if each.checkpoint != checkpoint]
            return is_lacked and bool(others) and time.monotonic() > began_s + self._patience_s

        checkpoint, on_disk = signed.checkpoint, self._checkpoints.worker.begin
        sources, began_s = dict(self._peers.diallers), time.monotonic()
        file, news = self._holdings.disk.copy, self._peers.news
        log(Copying(signed.height, checkpoint.size_bytes))
        if hashes := await copy_checkpoint(
            checkpoint, sources.values(), file, on_disk, news, gives_up
        ):
            await self._checkpoints.take_copy(signed, hashes)
            self._voting.skip_to(checkpoint.head)
        else:
            await on_disk(partial(file.unlink, missing_ok=True))


async def copy_checkpoint(
    checkpoint: Checkpoint,
    seats: Iterable[Dialler],
    file: Path,
    on_disk: Callable[..., Awaitable[None]],
    news: Pulse,
    gives_up: Callable[[int], bool],
) -> bytes | None:
    """From all seats at once. A piece that one holds back comes round again to the others.

    It returns piece 0, or None if it `gives_up`. That is asked with each piece of `news`, and told
    how many seats lack the checkpoint.
    """
    missing, lacking, hashes = OrderedDict({0: checkpoint.pieces}), set[bytes](), bytearray()

    def write(number: int, piece: bytes) -> None:
        """Each is synced, since one sync of gigabytes would hold up the journal's."""
        with file.open("r+b" if number else "wb") as opened:
            if not number:
                os.posix_fallocate(opened.fileno(), 0, checkpoint.size_bytes)
                return
            opened.seek((number - 1) * PIECE_BYTES)
            opened.write(piece)
            opened.flush()
            os.fdatasync(opened.fileno())

    async def drain(seat: Dialler) -> None:
        while missing:
            missing.move_to_end(number := next(iter(missing)))
            piece = await seat.ask(wire.AskPiece(checkpoint.hash, number), wire.decode_piece)
            if number in missing and piece and piece_hash(piece) == missing[number]:
                lacking.discard(seat.key)
                await on_disk(write, number, piece)
                if missing.pop(number, None) and not number:
                    hashes.extend(piece)
                    missing.update(
                        (at // 32 + 1, piece[at : at + 32]) for at in range(0, len(piece), 32)
                    )
            elif number in missing:
                lacking.add(seat.key)
                await asyncio.sleep(_USELESS_S / 4)
            news.beat()

    async with background(*map(drain, seats)):
        await news.until(lambda: not missing or gives_up(len(lacking)))
    return None if missing else bytes(hashes)
