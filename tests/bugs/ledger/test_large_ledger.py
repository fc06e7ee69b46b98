"""Folding and backups, with records that honest gateways wrote."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from aetcd import rpc

from blindpair.base.codec import encode
from blindpair.ledger import backup, layout, records, rights
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.credentials import OFFICE
from blindpair.ledger.meter import MAX_ATTEMPTS, Attempt, Debit
from blindpair.ledger.metering import write_batch
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Store, StoreSettings, span_of
from blindpair.net.links import split_address
from tests.support.ledger import LocalLedger


@pytest.fixture
async def ledger(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    with LocalLedger(tmp_path) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        yield ledger


def attempt(number: int) -> Attempt:
    return Attempt(number, os.urandom(8), tuple(os.urandom(32) for _ in range(4)))  # type: ignore[arg-type]


async def test_records_with_many_committees_are_folded(ledger: LocalLedger) -> None:
    """A member chooses its tokens' ids by grinding holder keys, and may make 8 attempts on each.
    64 neighbouring records then pay 2,048 machines, which is more than etcd allows in a
    transaction."""
    tokens = [TokenId(0, bytes(3) + os.urandom(29)) for _ in range(64)]
    async with Store(ledger.settings) as store:
        for number in range(1, MAX_ATTEMPTS + 1):
            await write_batch(store, [Debit(each, attempt(number), 300, 1) for each in tokens])
        await Accounts(store).raise_floor(1)
        for _ in range(40):
            await asyncio.sleep(1)
            if not (left := await store.list(records.TOKENS)):
                break
        assert len(left) == 0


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


async def test_an_office_on_a_home_line_can_take_a_backup(ledger: LocalLedger) -> None:
    """5,000 tokens are 1.3 MB, which take over a second at 10 Mbit/s."""
    async with Store(ledger.settings) as store:
        for _ in range(10):
            tokens = [TokenId(0, os.urandom(32)) for _ in range(500)]
            await write_batch(store, [Debit(each, attempt(1), 300, 300) for each in tokens])
    async with contextlib.AsyncExitStack() as stack:
        lines = [await stack.enter_async_context(line(a, 10)) for a in ledger.settings.replicas]
        slow = StoreSettings(tuple(lines), ledger.settings_of("office").credentials)
        async with Store(slow, ledger.settings.replicas) as office:
            await office.revision()
            await backup.copy_accounts(office)


async def test_an_office_on_a_slow_line_can_restore_a_full_page(ledger: LocalLedger) -> None:
    """It takes two seconds at 1 Mbit/s."""
    key, page = f"{layout.NOTICES}{0:064}/0", os.urandom(layout.PAGE_BYTES)
    async with contextlib.AsyncExitStack() as stack:
        lines = [await stack.enter_async_context(line(a, 1)) for a in ledger.settings.replicas]
        slow = StoreSettings(tuple(lines), ledger.settings_of("office").credentials)
        async with Store(slow, ledger.settings.replicas) as office:
            await backup.restore(office, {records.TOTALS: encode(records.Totals()), key: page}, [0])
    async with Store(ledger.settings) as store:
        assert (await backup.read(store, layout.NOTICES)) == {key: page}


@pytest.mark.parametrize("prefix", [layout.NOTICES, layout.UPHELD, records.TOKENS])
def test_full_pages_reach_an_office_on_a_home_line_in_time(prefix: str) -> None:
    """A flood of complaints fills every registry's. The line of 10 Mbit/s has time to spare."""
    first, end = span_of(prefix)
    request = rpc.RangeRequest(key=first, range_end=end, limit=1000)
    rights.check_listing(rights.Caller(OFFICE, ""), request)
    (kind,) = (kind for kind in layout.KINDS if kind.prefix == prefix)
    assert request.limit * kind.most_bytes * 8 / 10e6 < backup._PAGE_TIMEOUT_S / 2
