"""Links between machines: frames over TLS, with each end authenticated by its key.

A frame is a 4-byte big-endian length and that many bytes. A link that breaks or times out raises
`Unavailable`, and one whose peer breaks these rules raises `PeerFault`. Either way it is closed.

OpenSSL reads and writes each socket itself. The event loop's own TLS keeps 3 MB of buffers for as
long as a link lives, wakes us for every packet (journal/decisions/a-volunteers-overhead.md), and
cannot be held to a slot scheduler's instants.
"""

import asyncio
import contextlib
import ipaddress
import math
import socket
import ssl
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import cached_property, partial
from typing import Self, TypeVar

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput, BlindpairError, PeerFault, Unavailable
from blindpair.base.hashing import Buffer
from blindpair.base.signing import Signer
from blindpair.net import logs, tls
from blindpair.net.slots import SlotScheduler, watcher, when_allowed
from blindpair.net.sockets import Place, at_instant, connect
from blindpair.net.sweeps import Sweeper
from blindpair.net.tcp import Sending, Tcp

K = TypeVar("K")
T = TypeVar("T")

MAX_FRAME_BYTES = 4 * 2**20
HANDSHAKE_TIMEOUT_S = 10.0
IDLE_TIMEOUT_S = 60.0
MAX_LINKS = 16384
BACKLOG = 4096
# Unpaced, many callers at once starve the links that we have, which then time out and call again
# too. Only strangers count: a caller that is welcomed gives its turn to the next.
HANDSHAKES_PER_S = 100
HANDSHAKE_BURST = 100
FRAMES_PER_S = 3000  # a host at full load sends its gateways about a quarter of this

_HEADER_BYTES = 4
_LINGER_S = 2.0
_STARTS_AT_ONCE = 4  # of handshakes, in two turns of the loop
_LONGEST_WAIT_S = 2.0  # for that
_WELCOMED_EVERY_S = 60.0
_QUIET_S = 3600.0
_RECORD_BYTES = 2**14  # the most that TLS puts in one
_WRAPPING_BYTES = 22  # the least that TLS adds to a record
_PACKET_BYTES = 1200  # nearly any path carries this much in one
_RECORDS_A_TURN = 128  # then other links get theirs
_FRAMES_A_TURN = 8
_MOST_ANSWERED_BYTES = 4 * _RECORD_BYTES  # so that little is ever unaccounted for
_TURN_BYTES = _RECORDS_A_TURN * _RECORD_BYTES
_BEHIND_BYTES = 2**16
_MOST_UNSENT = 2**16  # frames, since even an empty one takes 400 bytes while it waits
_MUST_WAIT = (ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError)


class Traffic:
    """What all the links of a process have sent and received, as its provider would count it."""

    total_bytes = 0

    def count(self, frame_bytes: int) -> None:
        # TLS, TCP and IP headers, and the acknowledgements that come back.
        self.total_bytes += frame_bytes + frame_bytes // 16 + 130

    def count_datagram(self, size_bytes: int) -> None:
        self.total_bytes += size_bytes + 48


traffic = Traffic()

Taker = Callable[[bytes], float]
"""Deals with a frame, and says for how many seconds its link is then to be left unread."""

Answerer = Callable[[bytes], bytes | None]
"""Gives the reply to a frame, or else does nothing with it. It never raises."""


class Link:
    """Any task may send. One task at a time may receive.

    It reads only what somebody waits for, so a peer cannot make it hold more than one frame and one
    record. Under a slot scheduler, only the scheduler touches the socket. Its instants are few, so
    each moves more: the link reads a frame ahead, and lets more be written before a sender waits.
    """

    source = 0  # of a link that we accepted: the same for all of one caller's addresses
    near_end: Place = ("", 0)
    far_end: Place = ("", 0)  # behind a router, the router's

    welcome: Callable[[], None] = staticmethod(lambda: None)
    """To be called once if the peer of a link that we accepted turns out to be no stranger."""

    reading_s = 0.0
    """The time that has gone on decrypting and copying what it brought. Its reader may reset it."""

    answered_bytes = answers_bytes = 0
    """Of the frames that an `Answerer` dealt with, and of its replies. Likewise."""

    def __init__(self, connection: ssl.SSLSocket, peer: bytes, slots: SlotScheduler | None) -> None:
        self.peer = peer
        self.detour: Callable[[bytes], None] | None = None  # if set, it gets all that is posted
        self._connection, self._descriptor = connection, connection.fileno()
        self._loop = asyncio.get_running_loop()
        self._slots = slots
        self._watcher: asyncio.AbstractEventLoop | SlotScheduler | Sweeper = watcher(slots)
        self._is_closing = False

        self.read_bytes = 0  # so far, in whole frames or not
        self._held = bytearray()
        self._max_bytes = 0  # of the frame that is waited for
        self._on_frame: Callable[[], None] = _nothing
        self._answer: Answerer | None = None
        self._take: Callable[[bytes], object] | None = None  # for a frame that is one whole record
        self._low_water_bytes = 1
        self._may_be_amid_record = False
        self._may_be_reset = False  # It was not, if we could write since the reader was called.
        self._arrival: asyncio.Future[None] | None = None

        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes = 0
        self._can_write, self._is_writing = True, False
        self._has_caught_up = asyncio.Event()  # also set at the end, so that nobody waits in vain

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def post(
        self, frame: Buffer, backlog_bytes: int = 2 * MAX_FRAME_BYTES, is_direct: bool = False
    ) -> None:
        """Send without waiting. A peer that has fallen `backlog_bytes` behind loses the link."""
        if self.detour and not is_direct:
            self.detour(bytes(frame))
            return
        if not self._can_write:
            raise Unavailable("the link is closed")
        if self._unsent_bytes > backlog_bytes or len(self._unsent) > _MOST_UNSENT:
            raise self._fail(Unavailable("the peer does not keep up"))
        header, body = len(frame).to_bytes(_HEADER_BYTES), bytes(frame)
        size = _HEADER_BYTES + len(body)
        traffic.count(size)
        # A large frame's header goes alone, so that the peer learns at once how much to wait for.
        parts = [header + body] if size <= _RECORD_BYTES else [header, body]
        if len(parts) == 1 and not (self._unsent or self._slots):  # it need not queue
            try:
                if not (size := size - self._connection.write(parts[0])):
                    self._may_be_reset = False
                    return
                parts = [parts[0][-size:]]
            except OSError:
                pass  # `_write` will meet that too, and knows what it means
        is_first = not self._unsent
        self._unsent += map(memoryview, parts)
        self._unsent_bytes += size
        if is_first:
            when_allowed(self._slots, self._write)

    async def send(self, frame: Buffer, timeout_s: float = IDLE_TIMEOUT_S) -> None:
        """Send, and wait while the peer is behind."""
        self.post(frame, backlog_bytes=64 * MAX_FRAME_BYTES)
        if self._is_behind():
            self._has_caught_up.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._has_caught_up.wait()
                if self._can_write:
                    return
            raise self._fail(Unavailable("the peer does not read"))

    async def receive(
        self, timeout_s: float = IDLE_TIMEOUT_S, max_bytes: int = MAX_FRAME_BYTES
    ) -> bytes:
        """The next frame. Cancelling this loses nothing, since a frame is taken only when whole."""
        self._max_bytes = max_bytes
        if self._missing_bytes() > 0:
            await self._listen(self._wake, timeout_s)
        return self._take_frame()

    async def hand_over(self, take: Taker, max_bytes: int, answer: Answerer | None = None) -> float:
        """Calls `take` with each frame, until that asks for a pause or other links are owed a turn.
        Returns the pause. The caller must judge silence.

        The calls come straight from the socket's reader. A frame of one to four records is first
        offered to `answer`. Between two exchanges a host's caches go cold, and each Python call
        then costs it microseconds (journal/decisions/a-short-path-for-exchanges.md).
        """
        pause: asyncio.Future[float] = self._loop.create_future()

        def take_frames(whole: bytes | None = None) -> None:
            try:
                for _ in range(_FRAMES_A_TURN):  # After a `whole` one, nothing is held.
                    if pause_s := self._take_held(take, answer) if whole is None else take(whole):
                        break
                    if not self._held or self._missing_bytes() > 0:
                        return
                pause.set_result(pause_s)
            except Exception as error:
                pause.set_exception(error)
                pause.exception()  # Or asyncio logs it, if our caller is cancelled just now.
            self._wake()

        self._max_bytes = max_bytes
        if self._missing_bytes() <= 0:
            take_frames()
        if not pause.done() and self._slots:
            await self._listen_at_instants(take_frames, pause)
        elif not pause.done():
            await self._listen(take_frames, _QUIET_S, answer, take_frames)
        if not pause.done() and self._is_closing:
            raise self._fail(Unavailable("the peer left"))
        return pause.result() if pause.done() else 0.0

    async def call(self, request: object, decode: Decoder[T], timeout_s: float) -> T:
        """Send a message and return the reply."""
        await self.send(encode(request), timeout_s)
        return decode(await self.receive(timeout_s))

    def close(self) -> None:
        """What was sent is still delivered, if the peer takes it promptly."""
        if not self._is_closing:
            self._end()
            self._loop.call_later(_LINGER_S, self._abort)
            # To close a socket with bytes unread would reset it, and lose those still on their way.
            self._when_readable(self._discard)
            when_allowed(self._slots, self._write)

    async def unwrap(self) -> socket.socket:
        """End TLS without a word, and give up the bare connection. No frame may be on its way."""

        def detach() -> socket.socket:
            if not self._is_closing:
                self._write()
            if self._unsent or self._held or not self._can_write:
                raise self._fail(Unavailable("the link is closed, or still in use"))
            self._end()
            self._watcher.remove_reader(self._descriptor)
            plain = socket.socket(fileno=self._connection.detach())
            plain.setblocking(False)
            return plain

        return await at_instant(self._slots, detach)

    def leave_slots(self) -> None:
        """For a caller who may time us. Call it between frames, and before sending any."""
        if self._slots and not self._is_closing:
            self._slots.remove_reader(self._descriptor)
            self._slots, self._watcher = None, self._loop

    def join_sweeps(self, sweeper: Sweeper) -> None:
        """From now on only that reads it. Call it between frames, and not under slots."""
        if not self._is_closing:
            self._watcher.remove_reader(self._descriptor)
            self._watcher = sweeper

    def set_patient(self, is_patient: bool) -> None:
        """As `SlotScheduler.set_patient`. But a frame that has begun to come is read promptly."""
        if self._slots and not self._is_closing:
            self._slots.set_patient(self._descriptor, is_patient and not self._held)

    def catch_up(self) -> None:
        """Read as much of a large frame as has come, so that `read_bytes` shows it."""
        if self._slots and self._low_water_bytes > 1:
            self._slots.defer(lambda: None if self._is_closing else self._read())

    def break_if_unacknowledged(self, after_s: float) -> None:
        """For a peer that need not answer us. Otherwise TCP backs off for minutes after a cut."""
        self._tune(socket.IPPROTO_TCP, "TCP_USER_TIMEOUT", int(1000 * after_s))

    def pace(self, bytes_per_s: float) -> None:
        Tcp(self._connection).pace(bytes_per_s)

    def look(self) -> Sending:
        seen = Tcp(self._connection).look()
        return seen._replace(unsent_bytes=seen.unsent_bytes + self._unsent_bytes)

    def _tune(self, level: int, option: str, value: int) -> None:
        """Not every system has every option, and a link works without them."""
        try:  # noqa: SIM105 (`suppress` would cost as much as the call)
            self._connection.setsockopt(level, getattr(socket, option), value)
        except (AttributeError, OSError):
            pass

    # Reading

    def _missing_bytes(self) -> int:
        """Of the next frame, as far as we can tell. One that is too large is not waited for."""
        if (held := len(self._held)) < _HEADER_BYTES:
            return _HEADER_BYTES - held
        size = int.from_bytes(self._held[:_HEADER_BYTES])
        return _HEADER_BYTES + size - held if size <= self._max_bytes else 0

    def _take_frame(self) -> bytes:
        end = _HEADER_BYTES + int.from_bytes(self._held[:_HEADER_BYTES])
        if len(self._held) >= _HEADER_BYTES and end > _HEADER_BYTES + self._max_bytes:
            raise self._fail(PeerFault("the frame is too large"))
        if len(self._held) < end:
            raise self._fail(Unavailable("the peer fell silent or left"))
        started_s = time.monotonic()
        frame = bytes(memoryview(self._held)[_HEADER_BYTES:end])
        del self._held[:end]
        self.reading_s += time.monotonic() - started_s
        traffic.count(len(frame))
        return frame

    def _take_held(self, take: Taker, answer: Answerer | None) -> float:
        frame = self._take_frame()
        has_own_records = _RECORD_BYTES - _HEADER_BYTES < len(frame) <= _MOST_ANSWERED_BYTES
        if not (answer and has_own_records) or (reply := answer(frame)) is None:
            return take(frame)
        self.answered_bytes += len(frame)
        self.answers_bytes += len(reply)
        with contextlib.suppress(Unavailable):  # we will meet the end as we read on
            self.post(reply)
        return 0.0

    async def _listen(
        self,
        on_frame: Callable[[], None],
        timeout_s: float,
        answer: Answerer | None = None,
        take: Callable[[bytes], object] | None = None,
    ) -> None:
        """Reads until somebody wakes us. `on_frame` is called whenever a whole one is held."""
        if self._is_closing:
            return
        self._on_frame, self._answer, self._arrival = on_frame, answer, self._loop.create_future()
        self._take = take
        if not self._slots:
            self._expect_the_rest()
        self._when_readable(self._read)
        alarm = self._loop.call_later(timeout_s, self._wake)
        try:
            await self._arrival
        finally:
            alarm.cancel()
            self._on_frame, self._take = _nothing, None

    async def _listen_at_instants(
        self, take_frames: Callable[[], None], pause: asyncio.Future[float]
    ) -> None:
        """Frames are taken after each instant, which is for moving bytes and for no other work."""

        def take_if_whole() -> None:
            if not pause.done() and self._missing_bytes() <= 0:
                take_frames()

        def take_if_awaited() -> None:
            if self._on_frame is take_soon:
                take_if_whole()

        def take_soon() -> None:
            self._loop.call_soon(take_if_awaited)

        await self._listen(take_soon, _QUIET_S)
        take_if_whole()  # Some may have come just before the end.

    def _wake(self) -> None:
        if self._arrival and not self._arrival.done():
            self._arrival.set_result(None)

    def _when_readable(self, read: Callable[[], None]) -> None:
        """After a reset uvloop calls a reader once more, and then keeps its watcher, dead."""
        try:
            self._watcher.add_reader(self._descriptor, read)
        except RuntimeError:
            self._watcher.remove_reader(self._descriptor)
            self._watcher.add_reader(self._descriptor, read)

    def _go_on_reading(self) -> None:
        """Nothing tells a reader that it was called for the last time."""
        if self._arrival and not self._arrival.done():
            self._when_readable(self._read)

    def _read(self) -> None:
        if self._arrival is None or self._arrival.done():
            self._watcher.remove_reader(self._descriptor)
            return
        self._may_be_reset = True
        self._read_records()
        if self._may_be_reset and self._watcher is self._loop:
            self._loop.call_soon(self._go_on_reading)

    def _read_records(self) -> None:
        started_s, is_whole = time.monotonic(), False
        ahead_bytes = self._max_bytes if self._slots else 0
        try:
            for _ in range(_RECORDS_A_TURN):
                if not (record := self._connection.read(_RECORD_BYTES)):
                    raise ConnectionError
                self.read_bytes += len(record)
                self._may_be_amid_record = False
                if (
                    self._take
                    and not self._held
                    and self._hands_over(record, self._take, started_s)
                ):
                    return
                self._held += record
                is_whole = self._missing_bytes() <= 0
                if is_whole and len(self._held) >= ahead_bytes:
                    break
        except _MUST_WAIT:
            self._may_be_amid_record = True
        except OSError:
            self._abort()
        self.reading_s += time.monotonic() - started_s
        if is_whole:
            self._on_frame()
        elif self._held:
            self.set_patient(False)
        if self._held or self._low_water_bytes > 1:
            self._expect_the_rest()

    def _hands_over(self, record: bytes, take: Callable[[bytes], object], since_s: float) -> bool:
        """Most small frames are one record, and need not be gathered."""
        size = len(record) - _HEADER_BYTES
        if int.from_bytes(record[:_HEADER_BYTES]) != size or size > self._max_bytes:
            return False
        frame = record[_HEADER_BYTES:]
        if self._answer is None or (reply := self._answer(frame)) is None:
            self.reading_s += time.monotonic() - since_s
            traffic.count(size)
            take(frame)
            return True
        self.answered_bytes += size
        self.answers_bytes += len(reply)
        try:  # noqa: SIM105 (`suppress` is three calls more)
            self.post(reply)
        except Unavailable:
            pass  # we will meet the end as we read on
        traffic.count(size)
        return True

    def _expect_the_rest(self) -> None:
        """Have the kernel wake us once it is all there, and not for every packet. It then
        also acknowledges each packet at once, where it would have waited for us to read.

        To ask for one byte too many would be to wait for ever, so this counts the least that can
        still be on its way: OpenSSL may already hold nearly a whole record that we have not seen.
        """
        unseen = _RECORD_BYTES if self._may_be_amid_record else 0
        size = self._missing_bytes() - unseen
        on_the_wire = size + math.ceil(size / _RECORD_BYTES) * _WRAPPING_BYTES
        low_water_bytes = min(on_the_wire, _TURN_BYTES) if size > _PACKET_BYTES else 1
        if low_water_bytes != self._low_water_bytes:
            self._low_water_bytes = low_water_bytes
            self._tune(socket.SOL_SOCKET, "SO_RCVLOWAT", low_water_bytes)

    def _discard(self) -> None:
        try:
            if not self._connection.recv(_RECORD_BYTES):
                self._abort()
        except _MUST_WAIT:
            pass
        except OSError:
            self._abort()

    # Writing

    def _write(self) -> None:
        # Uncorked, each record would go as a packet of its own, and wake the peer.
        if is_corked := self._unsent_bytes > _RECORD_BYTES:
            self._tune(socket.IPPROTO_TCP, "TCP_CORK", True)
        try:
            self._write_records()
        except _MUST_WAIT:
            pass
        except OSError:
            self._drop_unsent()  # the reader will meet the end, after all that came before it
        if is_corked:
            self._tune(socket.IPPROTO_TCP, "TCP_CORK", False)
        if self._is_writing != bool(self._unsent):
            self._watch_for_room()
        if not self._is_behind():
            self._has_caught_up.set()

    def _write_records(self) -> None:
        while self._unsent:
            size = self._connection.write(self._unsent[0])
            self._unsent_bytes -= size
            if rest := self._unsent.popleft()[size:]:
                self._unsent.appendleft(rest)
        if self._is_closing:
            self._connection.shutdown(socket.SHUT_WR)

    def _watch_for_room(self) -> None:
        self._is_writing = bool(self._unsent)
        if self._is_writing:
            self._watcher.add_writer(self._descriptor, self._write)
        else:
            self._watcher.remove_writer(self._descriptor)

    def _is_behind(self) -> bool:
        return self._unsent_bytes > (_TURN_BYTES if self._slots else _BEHIND_BYTES)

    def _drop_unsent(self) -> None:
        self._unsent.clear()
        self._unsent_bytes, self._can_write = 0, False

    # Ending

    def _end(self) -> None:
        self.set_patient(False)
        self._is_closing, self._can_write = True, False
        self._has_caught_up.set()
        self._wake()

    def _abort(self) -> None:
        """It may come twice, and by then the descriptor's number may be another link's."""
        self._end()
        if self._connection.fileno() >= 0:
            self._watcher.remove_reader(self._descriptor)
            self._watcher.remove_writer(self._descriptor)
            when_allowed(self._slots, self._connection.close)
            self._drop_unsent()

    def _fail(self, error: BlindpairError) -> BlindpairError:
        self._abort()
        return error


def _nothing() -> None:
    pass


class RateLimit:
    """Keeps one peer from taking all of a node's time with frames that are each in order.

    What we do not read stays with the sender, which TCP then holds up.
    """

    _BYTES_PER_FRAME = 1024  # a larger one counts as several
    _BURST_S = 1.0

    def __init__(self) -> None:
        self._paid_until_s = -math.inf

    async def pay_for(self, frame: bytes) -> None:
        await self.pay(1 + len(frame) / self._BYTES_PER_FRAME)

    async def pay(self, frames: float) -> None:
        """For work that is worth so many frames."""
        if pause_s := self.charge(frames):
            await asyncio.sleep(pause_s)

    def charge(self, frames: float) -> float:
        """As `pay`, for a `Taker`. Returns the pause that is due."""
        now_s, cost_s = asyncio.get_running_loop().time(), frames / FRAMES_PER_S
        self._paid_until_s = max(self._paid_until_s, now_s - self._BURST_S) + cost_s
        return max(0.0, self._paid_until_s - now_s)


Handler = Callable[[Link], Awaitable[None]]


class Links:
    """Makes and takes links as the holder of one key."""

    turned_away = 0
    """How many callers we have had no time or room for."""

    door_pause_s = 0.0
    """Before each few handshakes. Raise it while something else should have the processor."""

    def __init__(self, signer: Signer) -> None:
        self.signer = signer
        self._dialling = tls.make_context(signer, server=False)

    @cached_property
    def _answering(self) -> ssl.SSLContext:
        return tls.make_context(self.signer, server=True)

    async def dial(
        self,
        address: str,
        key: bytes,
        timeout_s: float = HANDSHAKE_TIMEOUT_S,
        slots: SlotScheduler | None = None,
        *,
        only_public: bool = False,
    ) -> Link:
        """Connect to the holder of `key`. Anyone else at that address is sent no frame.

        With `only_public`, no name or spelling leads to this machine or to its private network.
        """
        connecting = _connect(address, slots, only_public)
        return await _link_to(key, connecting, self._dialling, slots, timeout_s)

    async def call_over(self, connecting: Awaitable[socket.socket], key: bytes) -> Link:
        """As `dial`, over a connection of the caller's making."""
        return await _link_to(key, connecting, self._dialling, None)

    async def meet(
        self, connecting: Awaitable[socket.socket], key: bytes, slots: SlotScheduler | None = None
    ) -> Link:
        """For a connection that both ends have dialled. The lower key is TLS's client."""
        context = self._dialling if self.signer.public < key else self._answering
        return await _link_to(key, connecting, context, slots)

    @contextlib.asynccontextmanager
    async def serve(
        self,
        listen: str | socket.socket,
        handle: Handler,
        slots: SlotScheduler | None = None,
        strangers_per_s: float | None = None,
    ) -> AsyncIterator[int]:
        """Run `handle` for each link, then close it. Yields the port.

        Anybody can connect, so `handle` must first decide whether `link.peer` is welcome.
        """
        with listen_on(*split_address(listen)) if isinstance(listen, str) else listen as listener:
            listener.setblocking(False)
            door = _Door(
                self._answering, handle, slots, self._count_turned_away, lambda: self.door_pause_s
            )
            door.per_s = strangers_per_s or door.per_s
            watcher(slots).add_reader(listener.fileno(), lambda: door.answer(listener))
            try:
                yield listener.getsockname()[1]
            finally:
                watcher(slots).remove_reader(listener.fileno())
                listener.close()
                await door.dismiss_all()

    def _count_turned_away(self) -> None:
        self.turned_away += 1


def _remember(latest: dict[K, T], name: K, value: T) -> None:
    latest.pop(name, None)
    latest[name] = value
    if len(latest) > MAX_LINKS:
        del latest[next(iter(latest))]


class _Door:
    """Turns away, before any handshake, the callers that it has no time or room for."""

    def __init__(
        self,
        context: ssl.SSLContext,
        handle: Handler,
        slots: SlotScheduler | None,
        on_turned_away: Callable[[], None] = _nothing,
        pause_s: Callable[[], float] = float,
    ) -> None:
        self._context, self._handle, self._slots = context, handle, slots
        self._on_turned_away, self._pause_s = on_turned_away, pause_s
        self._welcomed: dict[int, None] = {}  # the last so many sources, oldest first
        self._welcomed_at_s: dict[bytes, float] = {}  # likewise, by key
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._booked_until_s = 0.0
        self.per_s: float = HANDSHAKES_PER_S  # of those who are not welcomed
        self._starts, self._waiting = asyncio.Semaphore(_STARTS_AT_ONCE), 0
        self._recent_sources: deque[int] = deque(maxlen=HANDSHAKE_BURST)

    def answer(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):  # nobody else is waiting, or no descriptor is free
            for _ in range(HANDSHAKE_BURST):
                caller, (host, *_port) = listener.accept()
                self._admit(caller, source_of(host))

    async def dismiss_all(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _admit(self, caller: socket.socket, source: int) -> None:
        """Room is kept for addresses that have not just called, so one cannot shut out all. More
        is kept for those that were welcome before, which no crowd of strangers can take."""
        shares = 1 if source in self._recent_sources else 2 + (source in self._welcomed)
        burst = shares * HANDSHAKE_BURST
        backlog_s = max(0.0, self._booked_until_s - self._loop.time())
        if len(self._tasks) >= MAX_LINKS or max(backlog_s * self.per_s, self._waiting) > burst:
            self._turn_away(caller)
            return
        self._recent_sources.append(source)
        self._booked_until_s = self._loop.time() + backlog_s + 1 / self.per_s
        task = self._loop.create_task(self._serve(caller, source))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _turn_away(self, caller: socket.socket) -> None:
        caller.close()
        self._on_turned_away()

    async def _has_turn(self) -> bool:
        """A few begin in each turn of the loop. However slow the machine is, its turns then stay
        short, and the links that it has come first."""
        came_s = self._loop.time()
        self._waiting += 1
        try:
            async with self._starts:
                if is_timely := self._loop.time() - came_s < _LONGEST_WAIT_S:
                    await asyncio.sleep(self._pause_s())
                return is_timely
        finally:
            self._waiting -= 1

    def _greet(self, peer: bytes, source: int) -> None:
        """A key that keeps calling is paced like a stranger, or it could take all of our time."""
        now_s, last_s = self._loop.time(), self._welcomed_at_s.get(peer)
        if last_s is None or now_s - last_s >= _WELCOMED_EVERY_S:
            _remember(self._welcomed_at_s, peer, now_s)
            self._welcome(source)

    def _welcome(self, source: int) -> None:
        """So a crowd of our own comes in as fast as we get through it."""
        self._booked_until_s -= 1 / self.per_s
        _remember(self._welcomed, source, None)

    async def _serve(self, caller: socket.socket, source: int) -> None:
        try:
            with caller:  # TLS takes its descriptor over
                if not await self._has_turn():
                    return self._turn_away(caller)
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    link = await _secure(caller, self._context, self._slots)
        except (OSError, PeerFault):
            return None
        link.source, link.welcome = source, partial(self._greet, link.peer, source)
        # The peer's fault, or the network's, costs only this link.
        try:
            with link, contextlib.suppress(BlindpairError):
                await self._handle(link)
        except Exception as error:
            logs.log_bug(error)


async def _link_to(
    key: bytes,
    connecting: Awaitable[socket.socket],
    context: ssl.SSLContext,
    slots: SlotScheduler | None,
    timeout_s: float = HANDSHAKE_TIMEOUT_S,
) -> Link:
    try:
        async with asyncio.timeout(timeout_s):
            link = await _secure(await connecting, context, slots)
    except (OSError, ValueError, BadInput, PeerFault):
        raise Unavailable("the peer cannot be reached") from None
    if link.peer != key:
        raise link._fail(Unavailable("another machine answers at the peer's address"))
    return link


async def _connect(address: str, slots: SlotScheduler | None, only_public: bool) -> socket.socket:
    """IPv4 comes first. Registries list the address that they find, for all to use."""
    loop = asyncio.get_running_loop()
    places = await loop.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    for family, *_, place in sorted(places, key=lambda each: each[0] != socket.AF_INET):
        if not only_public or is_public(str(place[0])):
            with contextlib.suppress(OSError):
                return await connect(socket.socket(family), place, slots)
    raise ConnectionError


def is_public(ip: str) -> bool:
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(ip.removeprefix("::ffff:")).is_global
    return False


async def _secure(
    plain: socket.socket, context: ssl.SSLContext, slots: SlotScheduler | None
) -> Link:
    """Raises `OSError` or `PeerFault`. Unless it succeeds, the connection is closed."""
    is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
    with plain:  # TLS has taken its descriptor over, unless wrapping failed
        plain.setblocking(False)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        ends = _place(*plain.getsockname()), _place(*plain.getpeername())
        connection = context.wrap_socket(plain, is_server, do_handshake_on_connect=False)
    try:
        await tls.shake_hands(connection, slots)
        link = Link(connection, tls.peer_key(connection), slots)
    except BaseException:
        when_allowed(slots, connection.close)
        raise
    link.near_end, link.far_end = ends
    return link


def _place(host: str, port: int, *_: int) -> Place:
    return host.removeprefix("::ffff:"), port  # as a listener on IPv6 writes an IPv4 address


def source_of(host: str) -> int:
    """One subscriber may have a whole /48 of IPv6 addresses."""
    is_ipv4 = "." in host  # perhaps mapped into IPv6
    return hash(host if is_ipv4 else socket.inet_pton(socket.AF_INET6, host.partition("%")[0])[:6])


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and int(port) < 2**16):
        raise BadInput("an address must be host:port")
    return host.strip("[]"), int(port)


def listen_on(host: str, port: int, *, is_shared: bool = False) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server(
            (host, port), family=family, backlog=BACKLOG, reuse_port=is_shared
        )
    except OSError as error:
        raise BadInput(f"cannot listen on {host}:{port}: {error.strerror}") from None
    listener.setblocking(False)
    return listener


@contextlib.contextmanager
def shared_listeners(host: str, port: int, count: int) -> Iterator[list[socket.socket]]:
    """The kernel spreads callers evenly over them."""
    listen_on(host, port).close()  # Or a second copy of the node would quietly share the port too.
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(listen_on(host, port, is_shared=True)) for _ in range(count)]
