"""Links between machines: frames over TLS, with each end authenticated by its key.

A frame is a 4-byte big-endian length and that many bytes. A link that breaks or times out raises
`Unavailable`, and one whose peer breaks these rules raises `PeerFault`. Either way it is closed.
"""

import asyncio
import contextlib
import socket
import ssl
import sys
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Self, TypeVar

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput, BlindpairError, PeerFault, Unavailable
from blindpair.base.hashing import Buffer
from blindpair.base.signing import Signer
from blindpair.net import logs, tls
from blindpair.net.listeners import listen_on
from blindpair.net.slots import SlotScheduler, watcher
from blindpair.net.stream import RECORD_BYTES, Stream, shake_hands

T = TypeVar("T")

MAX_FRAME_BYTES = 4 * 2**20
HANDSHAKE_TIMEOUT_S = 10.0
IDLE_TIMEOUT_S = 60.0
MAX_LINKS = 8192
# A handshake takes milliseconds. Unpaced, a crowd that dials at once starves the links that we
# have, which then time out and join the crowd.
HANDSHAKES_PER_S = 100
HANDSHAKE_BURST = 100

_SO_MAX_PACING_RATE, _MOST_PACED = 47, 2**31  # Python has no name for it; it takes a C int
_HEADER_BYTES = 4


class Link:
    """Any task may send. One task at a time may receive."""

    def __init__(self, stream: Stream) -> None:
        self._stream, self.peer = stream, tls.peer_key(stream.connection)
        self._promised_bytes: int | None = None  # by a header whose frame is still on its way

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """What was sent is still delivered, if the peer takes it promptly."""
        self._stream.close()

    def leave_slots(self) -> None:
        """For a caller who may time us. Call it between frames, and before sending any."""
        self._stream.leave_slots()

    def break_if_unacknowledged(self, after_s: float) -> None:
        """For a peer that need not answer us. Otherwise TCP backs off for minutes after a cut."""
        if hasattr(socket, "TCP_USER_TIMEOUT") and self._stream.can_write:
            connection = self._stream.connection
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * after_s))

    def pace(self, bytes_per_s: float) -> None:
        """Have the kernel space our packets out. Unpaced, TCP fills the router's queue."""
        if sys.platform == "linux" and bytes_per_s < _MOST_PACED and self._stream.can_write:
            connection = self._stream.connection
            connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, int(bytes_per_s))

    def post(self, frame: Buffer, backlog_bytes: int = 2 * MAX_FRAME_BYTES) -> None:
        """Send without waiting. A peer that has fallen `backlog_bytes` behind loses the link."""
        if not self._stream.can_write:
            raise Unavailable("the link is closed")
        if self._stream.unsent_bytes > backlog_bytes:
            raise self._fail(Unavailable("the peer does not keep up"))
        header, body = len(frame).to_bytes(_HEADER_BYTES), memoryview(bytes(frame))
        if _HEADER_BYTES + len(body) <= RECORD_BYTES:
            self._stream.write(memoryview(header + body))
        else:  # The header goes alone, so the peer learns at once how much to wait for.
            self._stream.write(memoryview(header), body)

    async def send(self, frame: Buffer, timeout_s: float = IDLE_TIMEOUT_S) -> None:
        """Send, and wait while the peer is behind."""
        self.post(frame, backlog_bytes=64 * MAX_FRAME_BYTES)
        if not self._stream.writable.is_set():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._stream.writable.wait()
                if self._stream.can_write:
                    return
            raise self._fail(Unavailable("the peer does not read"))

    async def receive(
        self, timeout_s: float = IDLE_TIMEOUT_S, max_bytes: int = MAX_FRAME_BYTES
    ) -> bytes:
        """The next frame. Cancelling this loses nothing."""
        stream, deadline_s = self._stream, self._stream.deadline(timeout_s)
        if self._promised_bytes is None and await stream.fill(_HEADER_BYTES, deadline_s, max_bytes):
            self._promised_bytes = int.from_bytes(stream.take(_HEADER_BYTES))
        if (size := self._promised_bytes) is not None:
            if size > max_bytes:
                raise self._fail(PeerFault("the frame is too large"))
            if await stream.fill(size, deadline_s, max_bytes):
                self._promised_bytes = None
                return stream.take(size)
        raise self._fail(Unavailable("the peer fell silent or left"))

    async def call(self, request: object, decode: Decoder[T], timeout_s: float) -> T:
        """Send a message and return the reply."""
        await self.send(encode(request), timeout_s)
        return decode(await self.receive(timeout_s))

    def _fail(self, error: BlindpairError) -> BlindpairError:
        self._stream.abort()
        return error


Handler = Callable[[Link], Awaitable[None]]


class Links:
    """Makes and takes links as the holder of one key."""

    def __init__(self, signer: Signer) -> None:
        self._signer = signer
        self._dialling = tls.make_context(signer, server=False)

    async def dial(
        self,
        address: str,
        key: bytes,
        timeout_s: float = HANDSHAKE_TIMEOUT_S,
        slots: SlotScheduler | None = None,
    ) -> Link:
        """Connect to the holder of `key`. Anyone else at that address is sent no frame."""
        try:
            async with asyncio.timeout(timeout_s):
                stream = await _secure(await _connect(address), self._dialling, slots)
        except (OSError, ValueError, BadInput):
            raise Unavailable("the peer cannot be reached") from None
        with contextlib.suppress(PeerFault):
            if (link := Link(stream)).peer == key:
                return link
        stream.abort()
        raise Unavailable("another machine answers at the peer's address")

    @contextlib.asynccontextmanager
    async def serve(
        self, listen: str | socket.socket, handle: Handler, slots: SlotScheduler | None = None
    ) -> AsyncIterator[int]:
        """Run `handle` for each link, then close it. Yields the port.

        Anybody can connect, so `handle` must first decide whether `link.peer` is welcome.
        """
        with listen_on(*split_address(listen)) if isinstance(listen, str) else listen as listener:
            listener.setblocking(False)
            door = _Door(tls.make_context(self._signer, server=True), handle, slots)
            watcher(slots).add_reader(listener.fileno(), lambda: door.answer(listener))
            try:
                yield listener.getsockname()[1]
            finally:
                watcher(slots).remove_reader(listener.fileno())
                listener.close()
                await door.dismiss_all()


class _Door:
    """Turns away, before any handshake, the callers that it has no time or room for."""

    def __init__(
        self, context: ssl.SSLContext, handle: Handler, slots: SlotScheduler | None
    ) -> None:
        self._context, self._handle, self._slots = context, handle, slots
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._booked_until_s = 0.0
        self._recent_hosts: deque[str] = deque(maxlen=HANDSHAKE_BURST)

    def answer(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):  # nobody else is waiting, or no descriptor is free
            for _ in range(HANDSHAKE_BURST):
                caller, (host, *_port) = listener.accept()
                self._admit(caller, host)

    async def dismiss_all(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _admit(self, caller: socket.socket, host: str) -> None:
        """Room is kept for addresses that have not just called, so one cannot shut out all."""
        burst = HANDSHAKE_BURST if host in self._recent_hosts else 2 * HANDSHAKE_BURST
        backlog_s = max(0.0, self._booked_until_s - self._loop.time())
        if len(self._tasks) >= MAX_LINKS or backlog_s * HANDSHAKES_PER_S > burst:
            caller.close()
            return
        self._recent_hosts.append(host)
        self._booked_until_s = self._loop.time() + backlog_s + 1 / HANDSHAKES_PER_S
        task = self._loop.create_task(self._serve(caller))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _serve(self, caller: socket.socket) -> None:
        try:
            with contextlib.closing(await self._shake_hands(caller)) as stream:
                await self._handle(Link(stream))
        except BlindpairError:
            pass  # the peer's fault or the network's, and it costs only this link
        except Exception as error:
            logs.log_bug(error)

    async def _shake_hands(self, caller: socket.socket) -> Stream:
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                return await _secure(caller, self._context, self._slots)
        except OSError:
            raise Unavailable("the handshake failed") from None


async def _connect(address: str) -> socket.socket:
    loop = asyncio.get_running_loop()
    places = await loop.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    for family, *_, place in places:
        with contextlib.suppress(OSError), contextlib.ExitStack() as on_failure:
            connection = on_failure.enter_context(socket.socket(family))
            connection.setblocking(False)
            await loop.sock_connect(connection, place)
            on_failure.pop_all()
            return connection
    raise ConnectionError


async def _secure(
    connection: socket.socket, context: ssl.SSLContext, slots: SlotScheduler | None
) -> Stream:
    is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
    with connection:  # TLS has taken its descriptor over, unless wrapping failed
        connection.setblocking(False)
        wrapped = context.wrap_socket(connection, is_server, do_handshake_on_connect=False)
    return await shake_hands(wrapped, slots)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and int(port) < 2**16):
        raise BadInput("an address must be host:port")
    return host.strip("[]"), int(port)
