"""Each role tries every way into the ledger that its certificate might open, on real replicas."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

import grpc
import pytest
from aetcd import rpc

from blindpair.base.codec import encode
from blindpair.ledger import records, stubs
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.codes import Codes
from blindpair.ledger.credentials import Credentials, replica_name
from blindpair.ledger.store import ABSENT, Change, Store
from blindpair.ops.sites import LEDGER_CLIENTS
from blindpair_lab.bench.books import Book
from tests.support.etcd_calls import transaction as _transaction
from tests.support.ledger import LocalLedger

RECORD = records.token_key(records.TokenId(0, bytes(32)))
SHEET = stubs.sheet_key(records.TokenId.from_key(RECORD))
ACCOUNT, DRAW = "accounts/group/alder", f"accounts/draw/0/{0:064}"
OWN_PREFIX = {"issuer": b"codes/", "registry": b"registry/", "gateway": b"status/gateway/"}


@contextlib.asynccontextmanager
async def dial(ledger: LocalLedger, role: str) -> AsyncIterator[Any]:
    papers = Credentials(Path(ledger.settings_of(role).credentials))
    files = (papers.trusted_replicas, papers.key, papers.certificate)
    tls = grpc.ssl_channel_credentials(*(path.read_bytes() for path in files))
    options = [("grpc.ssl_target_name_override", replica_name(ledger.settings.replicas[0]))]
    await ledger.serving(0)
    async with grpc.aio.secure_channel(ledger.settings.replicas[0], tls, options) as channel:
        yield channel


async def is_refused(call: Any) -> bool:
    try:
        await call
    except grpc.aio.AioRpcError as error:
        return error.code() in (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNIMPLEMENTED)
    return False


def nested(transaction: Any) -> Any:
    return rpc.TxnRequest(success=[rpc.RequestOp(request_txn=transaction)])


def ways_to_read(key: bytes, end: bytes) -> Iterator[Any]:
    read = rpc.RequestOp(request_range=rpc.RangeRequest(key=key, range_end=end))
    count = rpc.RequestOp(request_range=rpc.RangeRequest(key=key, range_end=end, count_only=True))
    delete = rpc.DeleteRangeRequest(key=key, range_end=end, prev_kv=True)
    for plain in (
        rpc.TxnRequest(success=[read]),
        rpc.TxnRequest(success=[count]),
        rpc.TxnRequest(failure=[read]),
        rpc.TxnRequest(compare=[rpc.Compare(key=key, range_end=end)]),
        rpc.TxnRequest(failure=[rpc.RequestOp(request_delete_range=delete)]),
    ):
        yield from (plain, nested(plain), nested(nested(plain)))


def put(key: str) -> Any:
    """A step that the key's own writer may take, so that only the role can be at fault."""
    values: dict[str, object] = {key: 0}
    before = {}
    if key == RECORD:
        values[key] = Book.made_up().record(charged_at_s=int(time.time()))
    if key in (ACCOUNT, DRAW):
        values = {ACCOUNT: records.Group(1, 1), DRAW: records.Transfer("alder", 1)}
        before[ACCOUNT] = bytes(8) + encode(records.Group(1, 0))
    writes = {each: encode(value) for each, value in values.items()}
    expect = dict.fromkeys([RECORD, SHEET, records.FLOOR] if key == RECORD else values, ABSENT)
    if key in (ACCOUNT, DRAW):
        expect |= {records.MANDATES + "alder": ABSENT, records.FLOOR: ABSENT}
    return nested(_transaction(Change(expect, writes, before), bytes(8)))


@pytest.mark.parametrize("role", sorted(LEDGER_CLIENTS))
async def test_no_client_finds_a_token_that_it_was_not_shown(
    ledger: LocalLedger, role: str
) -> None:
    own = OWN_PREFIX[role]
    ranges = [
        (b"accounts/token/", b"accounts/token0"),
        (b"accounts/token/0", b"accounts/token/9"),
        (b"accounts/floor", b"accounts/z"),
        (b"accounts/draw/", own + b"x"),
        (b"\0", b"\0"),
        (b"/", b"\0"),
        (own, b"\0"),
    ]
    if role != "gateway":
        ranges.append((RECORD.encode(), b""))
    async with dial(ledger, role) as channel, dial(ledger, "office") as office:
        keys = rpc.KVStub(channel)
        for key, end in ranges:
            plain = rpc.RangeRequest(key=key, range_end=end)
            assert await is_refused(keys.Range(plain))
            assert not await is_refused(rpc.KVStub(office).Range(plain))
            for transaction in ways_to_read(key, end):
                assert await is_refused(keys.Txn(transaction)), transaction


@pytest.mark.parametrize(
    ("key", "writer"),
    [
        (RECORD, "gateway"),
        ("accounts/batch/{name}", "gateway"),
        ("status/gateway/{name}", "gateway"),
        (ACCOUNT, "issuer"),
        (DRAW, "issuer"),
        ("registry/agenda/registry:1", "registry"),
        ("registry/agenda/another:1", None),
        ("registry/statement/registry:1", "registry"),
        ("registry/statement/another:1", None),
        ("registry/notice/{name}/0", "registry"),
        (f"registry/notice/{0:064}/0", None),
        ("accounts/floor", None),
        ("accounts/totals", None),
        ("accounts/excess", None),
        (f"accounts/bar/0/{0:064}", None),
        ("status/shed-below", None),
        ("accounts/grant/ab", None),
        ("accounts/payout/ab", None),
        ("codes/hash/ab", None),
    ],
)
async def test_a_key_has_one_writer(ledger: LocalLedger, key: str, writer: str | None) -> None:
    for role in (*LEDGER_CLIENTS, "relay"):
        async with dial(ledger, role) as channel:
            name = Credentials(ledger.settings_of(role).credentials).name()
            call = rpc.KVStub(channel).Txn(put(key.format(name=name)))
            assert await is_refused(call) == (role != writer)
    async with await ledger.empty_store():
        pass


@pytest.mark.parametrize("role", sorted(LEDGER_CLIENTS))
async def test_a_client_can_neither_watch_nor_manage(ledger: LocalLedger, role: str) -> None:
    watch = rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=b"\0", range_end=b"\0"))
    async with dial(ledger, role) as channel:
        keys, upkeep = rpc.KVStub(channel), rpc.MaintenanceStub(channel)
        calls = [
            rpc.WatchStub(channel).Watch(iter([watch])).read(),
            upkeep.Snapshot(rpc.SnapshotRequest()).read(),
            upkeep.Status(rpc.StatusRequest()),
            upkeep.HashKV(rpc.HashKVRequest()),
            keys.Put(rpc.PutRequest(key=RECORD.encode(), prev_kv=True)),
            keys.DeleteRange(rpc.DeleteRangeRequest(key=RECORD.encode(), prev_kv=True)),
            keys.Compact(rpc.CompactionRequest(revision=1)),
            rpc.LeaseStub(channel).LeaseGrant(rpc.LeaseGrantRequest(TTL=5)),
            rpc.ClusterStub(channel).MemberRemove(rpc.MemberRemoveRequest(ID=1)),
            rpc.ClusterStub(channel).MemberUpdate(rpc.MemberUpdateRequest(ID=1)),
            upkeep.MoveLeader(rpc.MoveLeaderRequest(targetID=1)),
        ]
        assert await asyncio.gather(*map(is_refused, calls)) == [True] * len(calls)


async def test_an_issuer_can_do_its_own_work(ledger: LocalLedger) -> None:
    async with await ledger.empty_store() as office, Store(ledger.settings_of("issuer")) as issuer:
        await office.commit(Change({}, {"registry/other": b""}))
        await Accounts(office).grant("alder", 10, b"")
        await Codes(office).put({"ab": "alder"})
        await Accounts(issuer).draw("alder", 4, os.urandom(8), 0)
        assert await Codes(issuer).list() == {"ab": "alder"}
        assert await Accounts(office).balance("alder") == 6
