"""Hole punching: a TCP connection between two machines of which neither can be dialled.

A router lets a packet in if its machine has just sent one to that very place. So when both dial
each other, the earlier call is dropped and the later one gets through. That takes routers that give
a local port the same outside port whomever it calls, and that drop a stranger's call in silence.
"""

import asyncio
import contextlib
import errno
import socket
import struct
import sys

from blindpair.net.slots import SlotScheduler
from blindpair.net.sockets import Place, at_instant, connect

_MAX_EARLY = 64
_BUSY_PAUSE_S = 0.05
_SHARE_PORT = getattr(socket, "SO_REUSEPORT", socket.SO_REUSEADDR)  # Windows has only the second
_RESET_ON_CLOSE = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)


class Hole:
    """A local port that many connections are made from, though only one to any one place.

    It listens too, since a router may let the earlier call in, which we must then not refuse. But
    such a caller is only ever served by `meet`, so no stranger gets as far as a handshake.
    """

    def __init__(self, host: str) -> None:
        self._early: dict[Place, socket.socket] = {}
        with contextlib.ExitStack() as on_failure:
            self._listener = on_failure.enter_context(socket.socket())
            self._listener.bind((host, 0))  # not yet shared, or we might be given another's port
            self._listener.setsockopt(socket.SOL_SOCKET, _SHARE_PORT, 1)
            self._listener.listen(_MAX_EARLY)
            self._listener.setblocking(False)
            on_failure.pop_all()
        self.place: Place = self._listener.getsockname()

    def close(self) -> None:
        for each in (self._listener, *self._early.values()):
            each.close()

    async def dial(self, place: Place, slots: SlotScheduler | None = None) -> socket.socket:
        """Raises `OSError`."""
        with contextlib.ExitStack() as on_failure:
            plain = on_failure.enter_context(socket.socket())
            _leave_no_trace(plain)
            plain.setsockopt(socket.SOL_SOCKET, _SHARE_PORT, 1)
            plain.bind(self.place)
            on_failure.pop_all()
        return await connect(plain, place, slots)

    async def meet(self, place: Place, slots: SlotScheduler | None = None) -> socket.socket:
        """With a hole that does the same, sooner or later. Raises `OSError`, or waits for ever."""
        while not (early := await at_instant(slots, lambda: self._take_early(place))):
            try:
                return await self.dial(place, slots)
            except OSError as error:
                # Those two mean that its call is just arriving, or that our last is still closing.
                if error.errno not in (errno.EADDRNOTAVAIL, errno.EADDRINUSE):
                    raise
            await asyncio.sleep(_BUSY_PAUSE_S)
        return early

    def _take_early(self, place: Place) -> socket.socket | None:
        with contextlib.suppress(OSError):  # nobody else is waiting
            for _ in range(_MAX_EARLY):
                caller, source = self._listener.accept()
                if former := self._early.pop(source, None):
                    former.close()
                self._early[source] = caller
                _leave_no_trace(caller)
        wanted = self._early.pop(place, None)
        for source in list(self._early)[:-_MAX_EARLY]:
            self._early.pop(source).close()
        return wanted


def _leave_no_trace(plain: socket.socket) -> None:
    """After an orderly close, most systems bar the same two ports from meeting for minutes."""
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
