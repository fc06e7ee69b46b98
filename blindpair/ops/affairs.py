"""Asking the issuers about credit and pay. Any one may lie, so all are asked."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from blindpair.base.errors import BlindpairError
from blindpair.net.calls import Caller
from blindpair.protocol import affairs
from blindpair.protocol.affairs import Credit, PaySheet
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Roster

T = TypeVar("T")

_TIMEOUT_S = 5.0
_MOST_BYTES = 1 << 20


async def credit(roster: Roster, credit_pass: bytes) -> Credit | None:
    """The middle reading, or the lower of two. None if no issuer gives one."""

    async def read(caller: Caller, url: str) -> Credit:
        url, kind = url + affairs.CREDIT_PATH, affairs.CONTENT_TYPE
        reply = await caller.post(url, kind, credit_pass, timeout_s=_TIMEOUT_S, max_bytes=256)
        return affairs.decode_credit(reply)

    found = sorted(await _from_all(roster, read), key=lambda each: each.left)
    return found[(len(found) - 1) // 2] if found else None


async def pay_sheet(roster: Roster) -> PaySheet | None:
    """The one that most issuers give. None if the office has drawn up none, or none answers."""

    async def read(caller: Caller, url: str) -> PaySheet:
        url += affairs.PAY_PATH
        reply = await caller.get(url, timeout_s=_TIMEOUT_S, max_bytes=_MOST_BYTES)
        return affairs.decode_pay_sheet(reply)

    found = await _from_all(roster, read)
    return max(found, key=found.count, default=None)


async def _from_all(roster: Roster, read: Callable[[Caller, str], Awaitable[T]]) -> list[T]:
    """One issuer of each group, since a group may run several."""

    async def of_group(urls: list[str]) -> list[T]:
        for url in urls:
            with contextlib.suppress(BlindpairError):
                return [await read(caller, url)]
        return []

    urls: dict[str, list[str]] = {}
    for issuer in roster.listed(Role.ISSUER):
        urls.setdefault(issuer.group, []).append(issuer.url)
    async with Caller() as caller:
        return [it for some in await asyncio.gather(*map(of_group, urls.values())) for it in some]
