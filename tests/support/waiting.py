"""Polling for news from other tasks and processes. The limits suit two busy cores."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from blindpair.base.errors import Unavailable

T = TypeVar("T")

_LEDGER_PATIENCE_S = 60
PATIENCE_S = 150.0


async def eventually(holds: Callable[[], object], within_s: float = 60) -> None:
    async with asyncio.timeout(within_s):
        while not holds():  # noqa: ASYNC110
            await asyncio.sleep(0.02)


def wait_until(holds: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline_s, "it never happened"
        time.sleep(0.05)


async def patiently(call: Callable[[], Awaitable[T]]) -> T:
    """A store gives up after 5 s, which a busy machine can take to catch up."""
    deadline_s = time.monotonic() + _LEDGER_PATIENCE_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(Unavailable):
            return await call()
    return await call()
