"""One call by one issuer, gateway or registry, within its rights, stops everybody else for good.

Each test does one thing with one role's own certificate, and then does what an honest party does.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest
from aetcd import rpc

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import backup, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.audit import take_audit
from blindpair.ledger.connection import Replica, call_once, through_log
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.meter import Attempt, Debit, Meter
from blindpair.ledger.metering import read_recalls, write_batch
from blindpair.ledger.records import TokenId
from blindpair.ledger.reports import read_reports
from blindpair.ledger.store import Store
from blindpair.protocol.rotation import BALLOTS
from blindpair.registry import archive
from tests.support.known_bugs import known_bug
from tests.support.ledger import SUPERVISED, LocalLedger

COMMITTEE = (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32)
TOKEN = TokenId(0, bytes(32))
ID = bytes(8)  # what a stored value begins with


@contextlib.asynccontextmanager
async def running(folder: Path, program: str = SUPERVISED) -> AsyncIterator[LocalLedger]:
    with LocalLedger(folder, program) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        yield ledger


@pytest.fixture
async def ledger(tmp_path: Path) -> AsyncIterator[LocalLedger]:
    async with running(tmp_path) as made:
        yield made


async def send(ledger: LocalLedger, role: str, operation: Any) -> None:
    """A refusal is what should happen, so it is not an error."""
    settings = ledger.settings_of(role)
    replica = Replica(settings.replicas[0], Credentials(settings.credentials))
    with contextlib.suppress(Unavailable):
        await call_once(replica.keys.Txn, through_log([rpc.TxnRequest(success=[operation])]))
    await replica.close()


def put(key: bytes | str, value: bytes) -> Any:
    name = key if isinstance(key, bytes) else key.encode()
    return rpc.RequestOp(request_put=rpc.PutRequest(key=name, value=ID + value))


def debit(token: TokenId = TOKEN) -> Debit:
    return Debit(token, Attempt(1, os.urandom(8), COMMITTEE), 300, 48)


async def commits_within(ledger: LocalLedger, seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    async with Store(ledger.settings) as store:
        while time.monotonic() < deadline:
            with contextlib.suppress(Unavailable):
                return bool(await store.revision())
    return False


async def test_a_read_with_an_unknown_sort_target_does_not_end_the_ledger(
    ledger: LocalLedger,
) -> None:
    """etcd panics as it applies the entry, on every replica, and again at every replay."""
    read = rpc.RangeRequest(key=b"/", sort_target=99)
    await send(ledger, "registry", rpc.RequestOp(request_range=read))
    ledger.kill(0, 1, 2)
    ledger.start(0, 1, 2)
    assert await commits_within(ledger, 30)


@pytest.mark.parametrize(
    ("role", "prefix"),
    [
        ("gateway", records.BATCHES),  # every gateway lists it after every batch
        ("issuer", BALLOTS),  # every issuer lists it every 2 s
        ("registry", archive.PREFIX),  # every registry lists it at its start, and every 30 s
    ],
)
async def test_a_key_that_is_not_text_does_not_end_every_reader(
    ledger: LocalLedger, role: str, prefix: str
) -> None:
    """None of those readers catches UnicodeDecodeError, so each process ends, at every start."""
    await send(ledger, role, put(prefix.encode() + b"\xfe", b""))
    async with Store(ledger.settings_of(role)) as honest:
        await (read_recalls(honest) if role == "gateway" else honest.list(prefix))


async def test_a_key_that_is_not_text_does_not_end_the_status(ledger: LocalLedger) -> None:
    await send(ledger, "gateway", put(b"status/gateway/\xfe", b""))
    async with Store(ledger.settings) as office:
        await read_reports(office, time.time())


@pytest.mark.parametrize("value", [b"junk", encode(Meter(300, ()))], ids=["junk", "no entries"])
@known_bug("L3", "")
async def test_one_spoilt_record_does_not_hold_up_the_rest_of_a_batch(
    ledger: LocalLedger, value: bytes
) -> None:
    """A gateway spoils a token of its own, and then submits it to each other gateway."""
    await send(ledger, "gateway", put(records.token_key(TOKEN), value))
    async with Store(ledger.settings_of("gateway")) as honest:
        _, other = await write_batch(honest, [debit(), debit(TokenId(0, b"x" * 32))])
    assert isinstance(other, Meter)


@pytest.mark.parametrize(
    ("role", "key"),
    [
        ("gateway", records.token_key(TOKEN)),
        ("issuer", records.DRAWS + "0/00"),
        ("issuer", records.GROUPS + "nobody"),
    ],
    ids=["token", "draw", "group"],
)
@known_bug("L3", "")
async def test_one_spoilt_record_does_not_prevent_every_backup(
    ledger: LocalLedger, role: str, key: str
) -> None:
    await send(ledger, role, put(key, b"junk"))
    async with Store(ledger.settings) as office:
        await backup.copy_accounts(office)


@pytest.mark.parametrize(
    ("role", "key"),
    [("gateway", records.token_key(TOKEN)), ("issuer", records.DRAWS + "0/00")],
    ids=["token", "draw"],
)
@known_bug("L3", "")
async def test_one_spoilt_record_does_not_end_each_replica_that_leads(
    ledger: LocalLedger, role: str, key: str
) -> None:
    """When its key is retired, the leader folds it, and the error ends the replica's process."""
    await send(ledger, role, put(key, b"junk"))
    async with Store(ledger.settings) as store:
        await Accounts(store).raise_floor(1)
    await asyncio.sleep(20)
    ended = [index for index, each in ledger._running.items() if each.poll() is not None]
    for index in ended:
        del ledger._running[index]
    assert ended == []


@known_bug("L3", "")
async def test_a_gateway_cannot_take_back_another_gateways_charge(ledger: LocalLedger) -> None:
    """A retry shows a token to a second gateway, which can then delete the charge and the pay."""
    async with Store(ledger.settings_of("gateway")) as honest, Store(ledger.settings) as office:
        await write_batch(honest, [debit()])
        delete = rpc.DeleteRangeRequest(key=records.token_key(TOKEN).encode())
        await send(ledger, "gateway", rpc.RequestOp(request_delete_range=delete))
        assert (await take_audit(office)).payouts == dict.fromkeys(COMMITTEE, 48)


@known_bug("L3", "")
async def test_an_issuer_cannot_take_back_a_grant(ledger: LocalLedger) -> None:
    async with Store(ledger.settings) as office:
        await Accounts(office).grant("alder", 1000, b"june")
        await send(ledger, "issuer", put(records.GROUPS + "alder", encode(records.Group())))
        await Accounts(office).grant("alder", 1000, b"june")  # Repeating it does not help.
        assert await Accounts(office).balance("alder") == 1000


SMALL_QUOTA = SUPERVISED.replace(
    "asyncio.run(",
    "from blindpair.ledger.replica import etcd\n"
    "etcd._FIXED_FLAGS['quota-backend-bytes'] = 16 << 20\nasyncio.run(",
)


@known_bug("L3", "")
async def test_the_ledger_keeps_to_its_quota(tmp_path: Path) -> None:
    """It is 16 MB here, for 4 GiB. etcd counts no put inside a nested transaction, and every
    write of ours is one. So nothing stops the growth before all three disks are full."""
    async with running(tmp_path, SMALL_QUOTA) as ledger:
        for number in range(80):
            await send(ledger, "gateway", put(f"status/gateway/{number:02x}", bytes(1 << 20)))
        async with Store(ledger.settings) as office:
            assert await office.size_bytes() < 40 << 20
