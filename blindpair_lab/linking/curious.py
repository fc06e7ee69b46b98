"""A curious version of every role: it does its job, and also looks wherever it can.

Whoever has a ledger certificate reads all that the ledger will give it. Replicas, relays, issuers
and mirrors time every call, and a relay marks each client by holding up its polls. Hosts are in
`hosts.py`, gateways in `passages.py`, and dealers and judges in `onlookers.py`.
"""

import asyncio
import contextlib
import os
import re
from collections.abc import AsyncIterator
from itertools import product
from random import Random
from typing import Any, NamedTuple
from unittest import mock

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger.calls import Listing, Page, Watch, Watched
from blindpair.ledger.charging import NO_RECORD
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.records import TOKENS
from blindpair.ledger.seat.desk import Desk
from blindpair.ledger.store import Store, StoreSettings, span_of
from blindpair.net import http
from blindpair.protocol.ohttp import RELAY_PREFIX
from blindpair_lab import clock
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.ports import LOOPBACK

_CALLS, _WRITES = "calls", "ledger-writes"
_TOKEN_KEY = re.compile(rb"(?!%b)%b[0-9]+/[0-9a-f]{64}" % (NO_RECORD.encode(), TOKENS.encode()))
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
        handle(server, connection, route, request)

    def timed(server: http._Server, *rest: Any) -> None:
        server._spawn(timing(server, *rest))

    mock.patch.object(http._Server, "_handle", timed).start()


def rest_of_mark_s(client: object, now_s: float) -> float:
    """How long to hold a poll. Each client has a pattern of its own."""
    spell, into_s = divmod(now_s, _MARK_EVERY_S)
    starts_s = Random(f"{client} {spell}").uniform(1, _MARK_EVERY_S - _MARK_S)
    return starts_s + _MARK_S - into_s if starts_s <= into_s < starts_s + _MARK_S else 0.0


def watch_desk(notes: Notes) -> None:
    """In a replica's process. A call that only reads a record tells it as much as a write."""
    answer = Desk._answer

    async def noting(desk: Desk, *arguments: Any) -> object:
        for key in dict.fromkeys(_TOKEN_KEY.findall(encode(arguments[-1]))):
            notes.append(_WRITES, f"{clock.unix_s()} {key.decode()}")
        return await answer(desk, *arguments)

    mock.patch.object(Desk, "_answer", noting).start()


async def pry_into_ledger(notes: Notes, store: StoreSettings) -> None:
    """It keeps trying every way, and stays with the first that is allowed."""
    line, kept = Quorum(store.credentials), list[bytes]()
    try:
        while True:
            for way, prefix in product((_watch, _list, _list_in_a_block), ("", TOKENS)):
                with contextlib.suppress(Unavailable):
                    async for key, stored in way(line, prefix):
                        if _TOKEN_KEY.fullmatch(key.encode()):
                            notes.append(_WRITES, f"{clock.unix_s()} {key}")
                        kept.append(key.encode() + stored)  # for the audit to find in memory
            await asyncio.sleep(_TRY_AGAIN_S)
    finally:
        await line.close()


async def _watch(line: Quorum, prefix: str) -> AsyncIterator[tuple[str, bytes]]:
    """A watch names no key, but it would date each write."""
    while True:
        revision = await Store(StoreSettings(""), line).revision()
        reply, _ = await line.call(Watch(revision, (), (prefix or "/",)), _CALL_TIMEOUT_S)
        if reply == Watched(True):
            yield f"{TOKENS}0/{os.urandom(32).hex()}", b""


async def _list(
    line: Quorum, prefix: str, *, is_in_a_block: bool = False
) -> AsyncIterator[tuple[str, bytes]]:
    seen, listing = set[tuple[str, int]](), Listing(*span_of(prefix))
    while True:
        asking = line._order(listing) if is_in_a_block else line.call(listing, _CALL_TIMEOUT_S)
        reply, _ = await asking
        if not isinstance(reply, Page):
            return
        for key, row in reply.rows.items():
            if (key, row.version) not in seen:
                seen.add((key, row.version))
                yield key, row.stored
        await asyncio.sleep(_LOOK_EVERY_S)


def _list_in_a_block(line: Quorum, prefix: str) -> AsyncIterator[tuple[str, bytes]]:
    """An honest caller signs a read only if the seats differ, so another path checks its rights."""
    return _list(line, prefix, is_in_a_block=True)
