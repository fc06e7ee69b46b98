"""Plain sockets under a slot scheduler: whatever a peer could notice happens at an instant."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable
from typing import TypeVar

from blindpair.net.slots import SlotScheduler, watcher, when_allowed

T = TypeVar("T")

Place = tuple[str, int]
"""An IP address and a port."""


async def at_instant(slots: SlotScheduler | None, action: Callable[[], T]) -> T:
    outcome: asyncio.Future[T] = asyncio.get_running_loop().create_future()
    when_allowed(slots, lambda: _settle(outcome, action))
    return await outcome


async def when_readable(
    slots: SlotScheduler | None, plain: socket.socket, action: Callable[[], T]
) -> T:
    outcome: asyncio.Future[T] = asyncio.get_running_loop().create_future()
    watcher(slots).add_reader(descriptor := plain.fileno(), lambda: _settle(outcome, action))
    try:
        return await outcome
    finally:
        watcher(slots).remove_reader(descriptor)


async def when_writable(
    slots: SlotScheduler | None, plain: socket.socket, action: Callable[[], T]
) -> T:
    outcome: asyncio.Future[T] = asyncio.get_running_loop().create_future()
    watcher(slots).add_writer(descriptor := plain.fileno(), lambda: _settle(outcome, action))
    try:
        return await outcome
    finally:
        watcher(slots).remove_writer(descriptor)


async def connect(
    plain: socket.socket, place: tuple[object, ...], slots: SlotScheduler | None
) -> socket.socket:
    """Raises `OSError`. Unless it succeeds, the socket is closed.

    A dealer that is dialled by its host could time the very first packet, and refuse it for more.
    """

    def begin() -> None:
        with contextlib.suppress(BlockingIOError):
            plain.connect(place)

    def failure() -> int:
        return plain.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)

    try:
        plain.setblocking(False)
        await at_instant(slots, begin)
        if error := await when_writable(None, plain, failure):  # to look sends nothing
            raise OSError(error, os.strerror(error))
    except BaseException:
        when_allowed(slots, plain.close)
        raise
    return plain


def _settle(outcome: asyncio.Future[T], action: Callable[[], T]) -> None:
    if not outcome.done():
        try:
            outcome.set_result(action())
        except BlockingIOError:
            pass  # the socket was not ready after all
        except Exception as error:
            outcome.set_exception(error)
