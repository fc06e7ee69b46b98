"""A TLS connection that OpenSSL reads and writes itself, on a socket that never blocks.

The event loop's own TLS passes every byte through three more buffers, and keeps the largest of each
for as long as the link lives (see journal/a-volunteers-overhead.md).
"""

import asyncio
import contextlib
import math
import socket
import ssl
from collections import deque
from collections.abc import Callable

from blindpair.net.slots import SlotScheduler, watcher, when_allowed

RECORD_BYTES = 2**14  # the most that TLS puts in one
BEHIND_BYTES = 2**16

_LINGER_S = 2.0
_RECORDS_A_TURN = 128
_MOST_AWAITED_BYTES = 2**21
_BYTES_AN_INSTANT = _RECORDS_A_TURN * RECORD_BYTES
_PACKET_BYTES = 1200  # nearly any path carries this much in one
_WRAPPING_BYTES = 22  # the least that TLS adds to a record
_CRUMB_BYTES = 1024  # a smaller piece joins the next, or tiny records would multiply our memory
_MUST_WAIT = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Stream:
    """It reads only what somebody waits for, and so holds at most one record more than that.

    Under a slot scheduler, only the slot scheduler touches the socket. Its instants are few, so
    each moves more: the stream reads ahead, and lets more be written before it calls the peer
    behind.
    """

    def __init__(self, connection: ssl.SSLSocket, slots: SlotScheduler | None) -> None:
        self.connection, self._descriptor = connection, connection.fileno()
        self._loop = asyncio.get_running_loop()
        self._slots, self._watcher = slots, watcher(slots)
        self._pieces: deque[bytes] = deque()
        self._unsent: deque[memoryview] = deque()
        self._held_bytes = self._wanted_bytes = self._ahead_bytes = self.unsent_bytes = 0
        self._low_water_bytes = 1
        self._arrival: asyncio.Future[None] | None = None
        self._alarm: asyncio.TimerHandle | None = None
        self._alarm_at_s = self._deadline_s = math.inf
        self._is_writing = self._is_closing = self._may_be_amid_record = False
        self.can_write = True
        self.writable = asyncio.Event()  # also set at the end, so that nobody waits in vain
        self.writable.set()

    def leave_slots(self) -> None:
        """Only while nobody reads, and before anything is written."""
        if self._slots and not self._is_closing:
            self._slots.remove_reader(self._descriptor)
            self._slots, self._watcher = None, self._loop

    def deadline(self, after_s: float) -> float:
        return self._loop.time() + after_s

    async def fill(self, size: int, deadline_s: float, ahead_bytes: int) -> bool:
        """Wait for `size` bytes. False if the stream ends, or the loop's clock gets there first."""
        if self._held_bytes < size and not self._is_closing:
            self._wanted_bytes, self._arrival = size, self._loop.create_future()
            self._ahead_bytes = ahead_bytes if self._slots else 0
            self._wake_by(deadline_s)
            self._expect_the_rest()
            self._when_readable(self._read)
            await self._arrival
        return self._held_bytes >= size

    def take(self, size: int) -> bytes:
        """Some of what `fill` has waited for."""
        taken, missing = [], size
        while missing > 0:
            taken.append(self._pieces.popleft())
            missing -= len(taken[-1])
        if missing < 0:
            self._pieces.appendleft(taken[-1][missing:])
            taken[-1] = taken[-1][:missing]
        self._held_bytes -= size
        return b"".join(taken)

    def write(self, *parts: memoryview) -> None:
        self._unsent += parts
        self.unsent_bytes += sum(map(len, parts))
        if self._slots:
            self._watch_for_room()
        elif not self._is_writing:
            self._write()
        if self._is_behind():
            self.writable.clear()

    def close(self) -> None:
        """What was written is still delivered, if the peer takes it promptly."""
        if not self._is_closing:
            self._end()
            self._alarm = self._loop.call_later(_LINGER_S, self.abort)
            # To close a socket with bytes unread would reset it, and lose those still on their way.
            self._when_readable(self._discard)
            when_allowed(self._slots, self._write)

    def abort(self) -> None:
        self._end()
        if self.connection.fileno() >= 0:
            self._watcher.remove_reader(self._descriptor)
            self._watcher.remove_writer(self._descriptor)
            when_allowed(self._slots, self.connection.close)
            self._drop_unsent()

    def _is_behind(self) -> bool:
        return self.unsent_bytes > (_BYTES_AN_INSTANT if self._slots else BEHIND_BYTES)

    def _end(self) -> None:
        self._is_closing, self.can_write = True, False
        self.writable.set()
        self._wake()
        if self._alarm:
            self._alarm.cancel()

    def _when_readable(self, read: Callable[[], None]) -> None:
        """After a reset uvloop calls a reader once more, and then keeps its watcher, dead."""
        try:
            self._watcher.add_reader(self._descriptor, read)
        except RuntimeError:
            self._watcher.remove_reader(self._descriptor)
            self._watcher.add_reader(self._descriptor, read)

    def _read(self) -> None:
        if self._arrival is None or self._arrival.done():
            self._watcher.remove_reader(self._descriptor)
            return
        try:
            self._read_records()
        except _MUST_WAIT:
            self._may_be_amid_record = True
        except OSError:
            self.abort()
        if not self._arrival.done():
            self._expect_the_rest()

    def _expect_the_rest(self) -> None:
        """Have the kernel wake us once it is all there, and not for every packet."""
        size = self._wanted_bytes - self._held_bytes - self._may_be_amid_record * RECORD_BYTES
        on_the_wire = size + math.ceil(size / RECORD_BYTES) * _WRAPPING_BYTES
        low_water_bytes = min(on_the_wire, _MOST_AWAITED_BYTES) if size > _PACKET_BYTES else 1
        if low_water_bytes != self._low_water_bytes and not self._slots:
            self._low_water_bytes = low_water_bytes
            with contextlib.suppress(OSError):  # not every system has it
                self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water_bytes)

    def _read_records(self) -> None:
        for _ in range(_RECORDS_A_TURN):
            self._hold(self.connection.read(RECORD_BYTES))
            self._may_be_amid_record = False
            if self._held_bytes >= self._wanted_bytes:
                self._wake()
                if self._held_bytes >= self._ahead_bytes:
                    return

    def _hold(self, piece: bytes) -> None:
        if not piece:
            raise ConnectionError
        self._held_bytes += len(piece)
        if self._pieces and len(self._pieces[-1]) < _CRUMB_BYTES:
            piece = self._pieces.pop() + piece
        self._pieces.append(piece)

    def _discard(self) -> None:
        try:
            if self.connection.recv(RECORD_BYTES):
                return
        except (*_MUST_WAIT, BlockingIOError):
            return
        except OSError:
            pass
        self.abort()

    def _write(self) -> None:
        try:
            if self.unsent_bytes > RECORD_BYTES:
                self._write_together()
            else:
                self._write_records()
            if self._is_closing:
                self.connection.shutdown(socket.SHUT_WR)
        except _MUST_WAIT:
            pass
        except OSError:
            self._drop_unsent()  # the reader will meet the end, after all that came before it
        if self._is_writing != bool(self._unsent):
            self._watch_for_room()
        if not self._is_behind():
            self.writable.set()

    def _write_together(self) -> None:
        """Otherwise each record would go as a packet of its own, and wake the peer."""
        self._cork(True)
        try:
            self._write_records()
        finally:
            self._cork(False)

    def _cork(self, is_corked: bool) -> None:
        if hasattr(socket, "TCP_CORK"):
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)

    def _write_records(self) -> None:
        while self._unsent:
            size = self.connection.write(part := self._unsent[0])
            self.unsent_bytes -= size
            if size < len(part):
                self._unsent[0] = part[size:]
            else:
                self._unsent.popleft()

    def _drop_unsent(self) -> None:
        self._unsent.clear()
        self.unsent_bytes, self.can_write = 0, False

    def _watch_for_room(self) -> None:
        self._is_writing = bool(self._unsent)
        if self._is_writing:
            self._watcher.add_writer(self._descriptor, self._write)
        else:
            self._watcher.remove_writer(self._descriptor)

    def _wake_by(self, deadline_s: float) -> None:
        """One timer serves many waits: if it rings too soon, it is set again."""
        self._deadline_s = deadline_s
        if deadline_s < self._alarm_at_s:
            if self._alarm:
                self._alarm.cancel()
            self._alarm_at_s, self._alarm = deadline_s, self._loop.call_at(deadline_s, self._ring)

    def _ring(self) -> None:
        rang_at_s, self._alarm_at_s = self._alarm_at_s, math.inf
        if self._deadline_s > rang_at_s:
            self._wake_by(self._deadline_s)
        else:
            self._wake()

    def _wake(self) -> None:
        if self._arrival and not self._arrival.done():
            self._arrival.set_result(None)


async def shake_hands(connection: ssl.SSLSocket, slots: SlotScheduler | None) -> Stream:
    """Raises `OSError`. Unless it succeeds, the connection is closed."""
    descriptor, watching = connection.fileno(), watcher(slots)
    done = asyncio.get_running_loop().create_future()

    def unwatch() -> None:
        watching.remove_reader(descriptor)
        watching.remove_writer(descriptor)

    def step() -> None:
        unwatch()
        if done.cancelled():
            return
        try:
            connection.do_handshake()
            done.set_result(None)
        except ssl.SSLWantReadError:
            watching.add_reader(descriptor, step)
        except ssl.SSLWantWriteError:
            watching.add_writer(descriptor, step)
        except OSError as error:
            done.set_exception(error)

    try:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        watching.add_writer(descriptor, step)
        await done
    except BaseException:
        unwatch()
        when_allowed(slots, connection.close)
        raise
    return Stream(connection, slots)
