"""A curious version of every role: it does its job, and also looks wherever it can.

Whoever has a ledger certificate reads all that the ledger will give it. Replicas, relays, issuers
and mirrors time every call, and a relay marks each client by holding up its polls. Hosts are in
`hosts.py`, gateways in `passages.py`, and dealers and judges in `onlookers.py`.
"""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from random import Random
from typing import Any, NamedTuple
from unittest import mock

import grpc
from aetcd import rpc

from blindpair.base.errors import Unavailable
from blindpair.ledger.connection import Replica, through_log
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.records import TOKENS
from blindpair.ledger.replica import gate
from blindpair.ledger.store import StoreSettings
from blindpair.net import http
from blindpair.protocol.ohttp import RELAY_PREFIX
from blindpair_lab import clock
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.ports import LOOPBACK
from blindpair_lab.local.taps import after

_CALLS, _WRITES = "calls", "ledger-writes"
_TOKEN_KEY = re.compile(rb"%b[0-9]+/[0-9a-f]{64}" % TOKENS.encode())
_LOOK_EVERY_S = 0.05
_TRY_AGAIN_S = 1.0
_CALL_TIMEOUT_S = 2.0
# A mark is a silence that is longer than a batch, yet too short to send the client elsewhere.
_MARK_S = 1.6
_MARK_EVERY_S = 6.0
FIRST_MARK_AFTER_S = 5.0  # by when its question has left


class Call(NamedTuple):
    at_s: float  # Unix time, at which it was passed on or served
    address: str


class Write(NamedTuple):
    at_s: float
    key: str


def read_calls(notes: Notes) -> list[Call]:
    return [Call(float(at), address) for at, address in map(str.split, notes.lines(_CALLS))]


def read_writes(notes: Notes) -> list[Write]:
    """Of tokens' records, in the ledger's own order."""
    return [Write(float(at), key) for at, key in map(str.split, notes.lines(_WRITES))]


def watch_callers(notes: Notes) -> None:
    """In the process of an issuer, a relay or a mirror."""
    handle, first_polls_s = http._Server._handle, dict[str, float]()

    async def timing(
        server: http._Server, connection: Any, route: http.Route, request: http.Request
    ) -> None:
        address = connection.transport.get_extra_info("peername")[0]
        if request.path.startswith(RELAY_PREFIX) and address != LOOPBACK:  # which is cover's
            since_s = clock.unix_s() - first_polls_s.setdefault(address, clock.unix_s())
            if since_s > FIRST_MARK_AFTER_S:
                await asyncio.sleep(rest_of_mark_s(address, clock.unix_s()))
        notes.append(_CALLS, f"{clock.unix_s()} {address}")
        await handle(server, connection, route, request)

    mock.patch.object(http._Server, "_handle", timing).start()


def rest_of_mark_s(client: object, now_s: float) -> float:
    """How long to hold a poll. Each client has a pattern of its own."""
    spell, into_s = divmod(now_s, _MARK_EVERY_S)
    starts_s = Random(f"{client} {spell}").uniform(1, _MARK_EVERY_S - _MARK_S)
    return starts_s + _MARK_S - into_s if starts_s <= into_s < starts_s + _MARK_S else 0.0


def watch_gate(notes: Notes) -> None:
    """In a replica's process. A call that only reads a record tells it as much as a write."""

    def note(_: object, request: object, *__: object) -> None:
        passed_on = request if isinstance(request, bytes) else b""  # The gate has calls of its own.
        for key in dict.fromkeys(_TOKEN_KEY.findall(passed_on)):
            notes.append(_WRITES, f"{clock.unix_s()} {key.decode()}")

    after(gate, "call_once", note)


async def pry_into_ledger(notes: Notes, store: StoreSettings) -> None:
    """It keeps trying every way, and stays with the first that is allowed."""
    replica = Replica(store.replicas[0], Credentials(Path(store.credentials)))
    kept: list[bytes] = []
    ways: list[Callable[[Replica, bytes], AsyncIterator[Any]]] = [_watch, _list, _ask, _ask_nested]
    try:
        while True:
            for way, prefix in ((way, prefix) for way in ways for prefix in ("", TOKENS)):
                with contextlib.suppress(grpc.aio.AioRpcError, Unavailable):
                    async for pair in way(replica, prefix.encode()):
                        if _TOKEN_KEY.fullmatch(pair.key):
                            notes.append(_WRITES, f"{clock.unix_s()} {pair.key.decode()}")
                        kept.append(pair.key + pair.value)  # for the audit to find in memory
            await asyncio.sleep(_TRY_AGAIN_S)
    finally:
        await replica.close()


async def _watch(replica: Replica, prefix: bytes) -> AsyncIterator[Any]:
    call = rpc.WatchStub(replica._channel).Watch()
    await call.write(rpc.WatchRequest(create_request=rpc.WatchCreateRequest(**_span(prefix))))
    while (reply := await call.read()) is not grpc.aio.EOF and not reply.canceled:
        for event in reply.events:
            yield event.kv
    call.cancel()


async def _ask(replica: Replica, prefix: bytes, *, is_nested: bool = False) -> AsyncIterator[Any]:
    wanted = rpc.RangeRequest(**_span(prefix), sort_target=rpc.RangeRequest.MOD)
    while True:
        request = rpc.TxnRequest(success=[rpc.RequestOp(request_range=wanted)])
        request = through_log([request]) if is_nested else request
        reply = await replica.keys.Txn(request, timeout=_CALL_TIMEOUT_S)
        reply = reply.responses[0].response_txn if is_nested else reply
        for pair in reply.responses[0].response_range.kvs:
            wanted.min_mod_revision = pair.mod_revision + 1
            yield pair
        await asyncio.sleep(_LOOK_EVERY_S)


def _ask_nested(replica: Replica, prefix: bytes) -> AsyncIterator[Any]:
    """etcd has been known to check no permission inside a nested transaction."""
    return _ask(replica, prefix, is_nested=True)


async def _list(replica: Replica, prefix: bytes) -> AsyncIterator[Any]:
    """In the one shape that the gate passes on, for a role that may scan."""
    seen = 0
    while True:
        reply = await replica.keys.Range(rpc.RangeRequest(**_span(prefix)), timeout=_CALL_TIMEOUT_S)
        for pair in reply.kvs:
            if pair.mod_revision > seen:
                yield pair
        seen = reply.header.revision
        await asyncio.sleep(_LOOK_EVERY_S)


def _span(prefix: bytes) -> dict[str, bytes]:
    return {"key": prefix or b"\0", "range_end": prefix + b"\xff"}
