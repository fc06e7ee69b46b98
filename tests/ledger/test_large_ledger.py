"""Folding and backups, with records that honest gateways wrote."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from blindpair.ledger import backup, records
from blindpair.ledger.charging import write_batch
from blindpair.ledger.records import TokenId
from blindpair.ledger.seat.checkpoints import PIECE_BYTES
from blindpair.ledger.store import Store
from blindpair.net.links import split_address
from blindpair.protocol.tickets import OPENS_AFTER_S, Members
from blindpair_lab.bench.books import Book
from tests.support.backups import fetched_copy_of
from tests.support.charges import enter
from tests.support.folds import raise_floor
from tests.support.ledger import SEATS, LocalLedger


@pytest.fixture
async def ledger(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*ledger.everyone)
        await ledger.serving(*ledger.everyone)
        yield ledger


def committee() -> Members:
    return os.urandom(32), os.urandom(32), os.urandom(32), os.urandom(32)


async def test_records_with_many_committees_are_folded(ledger: LocalLedger) -> None:
    """A member chooses its tokens' ids by grinding holder keys, and has 16 tickets for each.
    64 neighbouring records then pay 4,096 machines."""
    books = {TokenId(0, bytes(3) + os.urandom(29)): Book.made_up() for _ in range(64)}
    async with Store(ledger.settings) as store:
        for number, now_s in enumerate(OPENS_AFTER_S):
            uses = {at: it.use(number, 300 - number, committee()) for at, it in books.items()}
            await write_batch(store, uses, now_s)
        await raise_floor(store, 1)
        for _ in range(40):
            await store.put("a block", b"")  # as each gateway's batch is, in a federation
            await asyncio.sleep(1)
            if not (left := await store.list(records.TOKENS)):
                break
        assert len(left) == 0
        assert len(await store.list(records.PAYOUTS)) == 4096


@contextlib.asynccontextmanager
async def line(address: str, mbit_s: float) -> AsyncIterator[str]:
    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(16384):
                await asyncio.sleep(len(data) * 8e-6 / mbit_s)
                writer.write(data)

    async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(*split_address(address))
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    server = await asyncio.start_server(connect, "127.0.0.1", 0)
    with contextlib.closing(server):
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


@contextlib.asynccontextmanager
async def office_behind(ledger: LocalLedger, mbit_s: float) -> AsyncIterator[Store]:
    async with contextlib.AsyncExitStack() as stack:
        seats = [
            (await stack.enter_async_context(line(each.client, mbit_s)), each.key)
            for each in ledger.config.replicas
        ]
        quorum = await stack.enter_async_context(ledger.line(ledger.settings_of("office")))
        quorum.seats.follow(seats)
        yield await stack.enter_async_context(Store(ledger.settings, quorum))


async def test_an_office_on_a_home_line_can_take_a_backup(ledger: LocalLedger) -> None:
    """5,000 tokens are 3.5 MB, which take three seconds at 10 Mbit/s."""
    async with Store(ledger.settings) as store:
        for _ in range(10):
            await enter(store, *(Book.made_up() for _ in range(500)))
    async with office_behind(ledger, 10) as office:
        await office.revision()
        await fetched_copy_of(office)


def test_a_piece_from_every_seat_reaches_an_office_on_a_home_line_in_time() -> None:
    """The line of 10 Mbit/s has time to spare."""
    assert SEATS * PIECE_BYTES * 8 / 10e6 < backup._OUTAGE_PATIENCE_S / 2
