"""Turns the requests of `calls.py` into etcd's, and its replies back."""

import asyncio
import secrets
from collections.abc import Sequence
from typing import Any

from aetcd import rpc

from blindpair.ledger.calls import (
    NO_KEY,
    Batch,
    Listing,
    Outcome,
    Outcomes,
    Page,
    Part,
    Reply,
    Request,
    Row,
    Watch,
    Watched,
)
from blindpair.ledger.connection import Replica, Rotation, through_log
from blindpair.ledger.credentials import Credentials

_POLL_EVERY_S = 0.25


class EtcdLine:
    def __init__(self, addresses: Sequence[str], folder: str, seats: Sequence[str]) -> None:
        credentials = Credentials(folder)
        self.name = credentials.name()
        places = zip(addresses, seats or addresses, strict=True)
        self.replicas = [Replica(address, credentials, seat) for address, seat in places]
        self.rotation = Rotation(self.replicas, secrets.randbelow(len(self.replicas)))

    async def close(self) -> None:
        for replica in self.replicas:
            await replica.close()

    async def call(self, request: Request, timeout_s: float) -> tuple[Reply, bool]:
        match request:
            case Batch(parts):
                batch = through_log([*map(transaction_of, parts)])
                reply, repeated = await self.rotation.call(lambda it: it.keys.Txn, batch, timeout_s)
                results = (each.response_txn for each in reply.responses)
                return Outcomes(
                    [_outcome(*it) for it in zip(parts, results, strict=True)]
                ), repeated
            case Listing():
                span = _range(request)
                page, repeated = await self.rotation.call(lambda it: it.keys.Range, span, timeout_s)
                return _page(request, page), repeated
            case Watch():  # The gate offers none, so its caller is told to look now and then.
                await asyncio.sleep(min(timeout_s, _POLL_EVERY_S))
                return Watched(has_changed=True), False
        raise TypeError("etcd takes no such request")


def transaction_of(part: Part) -> Any:
    reads = list(map(reading, part.reads))
    return rpc.TxnRequest(
        compare=[
            *(
                _compare(key, target=rpc.Compare.MOD, mod_revision=it)
                for key, it in part.versions.items()
            ),
            *(_compare(key, target=rpc.Compare.VALUE, value=it) for key, it in part.values.items()),
        ],
        success=[_write(*each) for each in part.writes.items()] or reads,
        failure=reads if part.writes else [],
    )


def reading(key: str) -> Any:
    return rpc.RequestOp(request_range=rpc.RangeRequest(key=key.encode()))


def _compare(key: str, **fields: object) -> Any:
    return rpc.Compare(key=key.encode(), **fields)


def _write(key: str, stored: bytes | None) -> Any:
    if stored is None:
        return rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=key.encode()))
    return rpc.RequestOp(request_put=rpc.PutRequest(key=key.encode(), value=stored))


def _outcome(part: Part, result: Any) -> Outcome:
    if result.succeeded and part.writes:
        return Outcome(holds=True)
    found = zip(part.reads, result.responses, strict=False)
    return Outcome(result.succeeded, [_row(key, each.response_range) for key, each in found])


def _row(key: str, found: Any) -> Row | None:
    if key == NO_KEY:
        return Row(found.header.revision, b"")
    return next((Row(pair.mod_revision, pair.value) for pair in found.kvs), None)


def _range(listing: Listing) -> Any:
    return rpc.RangeRequest(
        key=listing.first,
        range_end=listing.end,
        revision=listing.revision,
        serializable=True,  # History never changes, so any replica that has it may answer.
        limit=0 if listing.is_count else listing.limit,
        min_mod_revision=listing.least_version,
        count_only=listing.is_count,
    )


def _page(listing: Listing, page: Any) -> Page:
    if listing.is_count:
        return Page({}, page.count)
    # Only a replica can get any other key past the gate.
    pairs = (pair for pair in page.kvs if pair.key.isascii())
    rows = {pair.key.decode(): Row(pair.mod_revision, pair.value) for pair in pairs}
    return Page(rows, len(rows), page.kvs[-1].key + b"\0" if page.more else None)
