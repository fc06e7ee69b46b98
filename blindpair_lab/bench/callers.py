"""Very many HTTP callers in one process, as cheaply as Python allows.

Each calls once a second on a connection of its own, as a session does, and waits for longer if a
reply tells it to. One that loses its connection, or has no reply in five seconds, dials again.
"""

import gc
import re
import select
import socket
import ssl
import struct
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from blindpair.ops.roles import allow_many_files

_PATIENCE_S = 5.0  # a client's
_STEPS_A_TURN = 12  # of handshakes
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)  # so that no port is left waiting
_LENGTH, _HINT = re.compile(rb"Content-Length: *(\d+)"), re.compile(rb"Retry-After: *(\d+)")


def post(path: str, kind: str, body: bytes, more: str = "") -> bytes:
    head = f"POST {path} HTTP/1.1\r\nHost: relay.example.org\r\nContent-Type: {kind}\r\n{more}"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


class Call(NamedTuple):
    server: tuple[str, int]
    has_tls: bool
    request: bytes
    is_last: bool = False  # on its connection


class Stage(NamedTuple):
    """The times are `time.monotonic`'s."""

    callers: int
    count_from_s: float
    end_s: float


@dataclass
class Tally:
    """Of the counted part of a stage, but for `served`, which is by the second from its start."""

    served: Counter[int] = field(default_factory=Counter)
    waits_s: list[float] = field(default_factory=list)
    reached: set[int] = field(default_factory=set)  # the callers that were served at all
    refused: int = 0
    dialled: int = 0
    moved_bytes: int = 0  # of the requests that had a reply, and of those


@dataclass(slots=True)
class _Caller:
    number: int
    address: str  # or empty, for any
    call: Call = Call(("", 0), False, b"")  # noqa: RUF009 (it is a tuple)
    link: socket.socket | None = None
    is_ready: bool = False  # to send on
    sent_at_s: float = 0.0  # of the call under way
    next_at_s: float = 0.0
    head: bytes = b""  # of the reply
    unread: int = 0


class Callers:
    """Those that do not `obey` take no hint, as a flood would not."""

    def __init__(self, addresses: list[str], make: Callable[[int], Call], obey: bool) -> None:
        """`make` is given the caller's number."""
        self._make, self._obey = make, obey
        self._callers = [_Caller(*each) for each in enumerate(addresses)]
        self._tls = ssl._create_unverified_context()
        self._linked: dict[int, _Caller] = {}
        self._events, self._dialling, self._buffer = (
            select.epoll(),
            select.epoll(),
            bytearray(2**20),
        )
        self._tally, self._served, self._began_s = Tally(), Counter[int](), 0.0

    def run(self, start_s: float, stages: Sequence[Stage]) -> Iterator[Tally]:
        allow_many_files()
        gc.disable()
        for stage in stages:
            for caller in self._callers[stage.callers :]:
                self._hang_up(caller)
            self._tally, self._served, self._began_s = Tally(), Counter(), start_s
            self._run(stage.callers, start_s, stage.count_from_s)
            self._tally = Tally(self._served)
            self._run(stage.callers, stage.count_from_s, start_s := stage.end_s)
            yield self._tally
        self._tally = Tally()
        for caller in self._callers:
            self._hang_up(caller)
        self._events.close()
        self._dialling.close()

    def _run(self, count: int, start_s: float, end_s: float) -> None:
        """A caller keeps its fraction of the second from stage to stage."""
        turns = 0
        order = sorted(range(count), key=lambda at: at * 0.618033988749895 % 1)
        while (now_s := time.monotonic()) < end_s:
            for _ in range(min(256, int((now_s - start_s) * count) - turns)):
                self._call(self._callers[order[turns % count]], now_s)
                turns += 1
            time.sleep(0.002)
            # Real callers have a processor each, so one's handshake holds up no other's call.
            for descriptor, _ in self._events.poll(0) + self._dialling.poll(0, _STEPS_A_TURN):
                self._try(self._attend, self._linked[descriptor])

    def _try(self, step: Callable[[_Caller], None], caller: _Caller) -> None:
        try:
            step(caller)
        except ssl.SSLWantReadError:
            pass
        except OSError:
            self._hang_up(caller)

    def _call(self, caller: _Caller, now_s: float) -> None:
        if caller.sent_at_s and now_s - caller.sent_at_s >= _PATIENCE_S:
            self._hang_up(caller)
        if caller.sent_at_s or now_s < caller.next_at_s:
            return
        call = self._make(caller.number)
        if call.server != caller.call.server:
            self._hang_up(caller)
        caller.call, caller.sent_at_s, caller.head = call, now_s, b""
        self._try(self._send if caller.link else self._dial, caller)

    def _dial(self, caller: _Caller) -> None:
        self._tally.dialled += 1
        caller.link = link = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._linked[link.fileno()] = caller
        self._dialling.register(link, select.EPOLLOUT)
        if caller.address:
            link.bind((caller.address, 0))
        link.connect_ex(caller.call.server)

    def _send(self, caller: _Caller) -> None:
        assert caller.link
        caller.link.sendall(caller.call.request)

    def _attend(self, caller: _Caller) -> None:
        assert caller.link
        if caller.is_ready:
            self._read(caller, caller.link.recv_into(self._buffer))
            return
        self._dialling.modify(caller.link, select.EPOLLIN)
        if caller.call.has_tls and not isinstance(caller.link, ssl.SSLSocket):
            caller.link.getpeername()  # If it has been reset, wrapping it would lose the socket.
            caller.link = self._tls.wrap_socket(caller.link, do_handshake_on_connect=False)
        if isinstance(caller.link, ssl.SSLSocket):
            caller.link.do_handshake()
        self._dialling.unregister(caller.link)
        self._events.register(caller.link, select.EPOLLIN)
        caller.is_ready = True
        self._send(caller)

    def _read(self, caller: _Caller, size: int) -> None:
        if not size:
            raise ConnectionError
        if not caller.head:
            caller.head = bytes(self._buffer[: self._buffer.index(b"\r\n\r\n") + 4])
            caller.unread = len(caller.head) + int(_LENGTH.findall(caller.head)[0])
            self._tally.moved_bytes += len(caller.call.request) + caller.unread
        caller.unread -= size
        if caller.unread:
            return
        if self._obey and (hint := _HINT.search(caller.head)):
            caller.next_at_s = caller.sent_at_s + int(hint[1]) - 0.5
        if caller.head.startswith(b"HTTP/1.1 200"):
            self._tally.waits_s.append((now_s := time.monotonic()) - caller.sent_at_s)
            self._tally.reached.add(id(caller))
            self._served[int(now_s - self._began_s)] += 1
        else:
            self._tally.refused += 1
        caller.sent_at_s = 0.0
        if caller.call.is_last:
            self._hang_up(caller)

    def _hang_up(self, caller: _Caller) -> None:
        if not caller.link:
            return
        self._tally.refused += bool(caller.sent_at_s)
        self._linked.pop(caller.link.fileno(), None)
        caller.link.close()
        caller.link, caller.is_ready, caller.sent_at_s = None, False, 0.0
