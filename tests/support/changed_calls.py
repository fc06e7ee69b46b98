"""Calls to the ledger that no honest store would make."""

import asyncio
from pathlib import Path

import msgspec

from blindpair.base.codec import encode
from blindpair.ledger.calls import Batch, Part, Reply
from blindpair.ledger.quorum import Quorum
from tests.support.ledger import PATIENCE_S

_STAND_IN = "<any bytes>"


async def in_a_block(line: Quorum, request: object) -> Reply:
    """Signs it, even if it only reads, or is bytes that are no request at all."""
    async with asyncio.timeout(PATIENCE_S):
        raw = msgspec.Raw(request) if isinstance(request, bytes) else request
        return (await line._order(raw))[0]  # type: ignore[arg-type]


async def send(folder: str | Path, request: object) -> Reply:
    """Under the certificate in that folder."""
    line = Quorum(folder)
    try:
        return await in_a_block(line, request)
    finally:
        await line.close()


def put(key: str | bytes, value: bytes | None = b"") -> bytes:
    """Its key need not be text."""
    name = key.encode() if isinstance(key, str) else key
    batch = Batch([Part(writes={_STAND_IN: value if value is None else bytes(8) + value})])
    return encode(batch).replace(encode(_STAND_IN), b"\xd9%c%b" % (len(name), name))
