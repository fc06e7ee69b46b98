"""The local network's wiring: a TCP forwarder in front of every port, as a helper process.

Nodes publish the forwarder's port and listen on another, as they would behind any port forward.
Delay, partitions and byte counts all happen here, so the nodes need no switch for them.
See journal/decisions/local-network.md.
"""

import asyncio
import contextlib
import ctypes
import os
import socket
import struct
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import uvloop

from blindpair_lab.internet.namespace import Namespace
from blindpair_lab.local import helper
from blindpair_lab.local.capture import Capture, Ends
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.ports import LOOPBACK
from blindpair_lab.local.processes import Process
from blindpair_lab.local.uplink import SEGMENT_BYTES, Flow, Uplink

IN_FLIGHT_BYTES = 4 << 20
_BACKLOG = 4096
_CLOSED = b""
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _KEPT_BYTES = -1, -3, 32 << 20
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _INODE_OFFSET = 4, 20, 84


@dataclass(frozen=True)
class Forward:
    node: str
    public_port: int
    private_port: int
    one_way_s: float = 0.0
    port: str = ""  # its name


@dataclass(frozen=True)
class Partition:
    """From now on, these nodes can talk only to themselves."""

    nodes: dict[str, Process]


@dataclass(frozen=True)
class CountBytes:
    pass


@dataclass(frozen=True)
class Watch:
    """Capture the connections that are made from now on, or with None, end the capture."""

    layout: Layout | None


@dataclass(frozen=True)
class CapUplinks:
    """Of that network's volunteers. Only a wire that carries all they send can do so."""

    layout: Layout
    mbit_s: float


@dataclass(frozen=True)
class Straddle:
    """The nodes are `inside`. Forward to them there, from the same ports in both namespaces."""

    inside: Namespace
    outside: Namespace


Request = Forward | Partition | Watch | CapUplinks | CountBytes | Straddle


class _End(asyncio.Protocol):
    """One socket of a connection. What it reads comes out of the `other`, after the delay."""

    other: "_End"

    def __init__(self, connection: "_Connection") -> None:
        self.transport: Any = None
        self._connection = connection
        self._in_flight_bytes = 0
        self._blocked = False
        self._due: deque[bytes] = deque()
        self._flow: Flow | None = None

    def send_through(self, uplink: Uplink | None) -> None:
        if uplink:
            self._flow = Flow(uplink, self._connection.forward.one_way_s, self._arrive)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = transport
        self._connection.attach(self)

    def data_received(self, data: bytes) -> None:
        self._connection.wire.carried_bytes += len(data)
        self._connection.note(self, data)
        self._in_flight_bytes += len(data)
        self._send_on(data)

    def connection_lost(self, error: Exception | None) -> None:
        self._send_on(_CLOSED)

    def _send_on(self, data: bytes) -> None:
        if self._flow:
            self._flow.send(data)
            self.regulate()
        elif delay_s := self._connection.forward.one_way_s:
            asyncio.get_running_loop().call_later(delay_s, self._arrive, data)
            self.regulate()
        else:
            self._arrive(data)

    def _arrive(self, data: bytes) -> None:
        self._due.append(data)
        self.regulate()

    def pause_writing(self) -> None:
        self._blocked = True
        self.other.regulate()

    def resume_writing(self) -> None:
        self._blocked = False
        self.other.regulate()

    def regulate(self) -> None:
        """Deliver what is due, and read on only while the far end keeps up."""
        while self._due and self._connection.open:
            self._deliver(self._due.popleft())
        if self.transport is not None and not self.transport.is_closing():
            has_room = not self.other._blocked and self._in_flight_bytes < IN_FLIGHT_BYTES
            if has_room and self._connection.open:
                self.transport.resume_reading()
            else:
                self.transport.pause_reading()

    def _deliver(self, data: bytes) -> None:
        self._in_flight_bytes -= len(data)
        if data == _CLOSED:
            self._connection.close()
        elif not self.other.transport.is_closing():
            self.other.transport.write(data)


class _Connection:
    """While it is severed nothing crosses, not even its closing. Both sides just hear silence."""

    def __init__(self, wire: "Wire", forward: Forward) -> None:
        self.wire, self.forward = wire, forward
        self.caller, self._callee = _End(self), _End(self)
        self.caller.other, self._callee.other = self._callee, self.caller
        self._severed = False
        self._flow: int | None = None
        self._dialling: asyncio.Task[None] | None = None

    @property
    def open(self) -> bool:
        return self._callee.transport is not None and not self._severed

    def attach(self, end: _End) -> None:
        if end is self.caller:
            self._dialling = asyncio.create_task(self._dial())
            self._start_capture()
            self._cap_uplinks()
        self._regulate()

    def note(self, end: _End, data: bytes) -> None:
        if self.wire.capture and self._flow is not None:
            self.wire.capture.note(self._flow, data, end is self.caller)

    def _start_capture(self) -> None:
        if capture := self.wire.capture:
            caller = _calling_node(self, capture.layout) if self._address == LOOPBACK else ""
            ends = Ends(caller, self._address, self.forward.node, self.forward.port)
            self._flow = capture.open(ends)

    def _cap_uplinks(self) -> None:
        if cap := self.wire.cap:
            home = _calling_node(self, cap.layout, "volunteer")
            self.caller.send_through(self.wire.uplink(cap, home))
            self._callee.send_through(self.wire.uplink(cap, self.forward.node))

    @property
    def _address(self) -> str:
        host, *_ = self.caller.transport.get_extra_info("peername") or (LOOPBACK,)
        return str(host)

    async def _dial(self) -> None:
        self.wire.connections.add(self)
        await self.wire.judge([self])
        # From a client's own address, so that the node sees what it would without us.
        source = None if self._address == LOOPBACK else (self._address, 0)
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: self._callee, LOOPBACK, self.forward.private_port, local_addr=source
            )
        except OSError:
            self.close()

    def sever(self, severed: bool) -> None:
        self._severed = severed
        self._regulate()

    def _regulate(self) -> None:
        self.caller.regulate()
        self._callee.regulate()

    def close(self) -> None:
        self.wire.connections.discard(self)
        for end in (self.caller, self._callee):
            if end.transport is not None:
                end.transport.close()


class Wire:
    def __init__(self) -> None:
        self.carried_bytes = 0
        self.capture: Capture | None = None
        self.cap: CapUplinks | None = None
        self._uplinks: dict[str, Uplink] = {}
        self.connections: set[_Connection] = set()
        self._cut_off: dict[str, Process] = {}
        self._unjudged: set[_Connection] = set()
        self._turn = asyncio.Lock()
        self._servers: list[asyncio.Server] = []
        self._outside: Namespace | None = None

    async def obey(self, request: Request) -> int:
        if isinstance(request, Forward):
            await self._forward(request)
        elif isinstance(request, Partition):
            self._cut_off = request.nodes
            await self.judge(list(self.connections))
        elif isinstance(request, Watch):
            if self.capture:
                self.capture.close()
            self.capture = Capture(request.layout) if request.layout else None
        elif isinstance(request, CapUplinks):
            self.cap = request
        elif isinstance(request, Straddle):
            request.inside.move_in()
            self._outside = request.outside
        return self.carried_bytes

    def uplink(self, cap: CapUplinks, node: str) -> Uplink | None:
        is_home = node.startswith("volunteer")
        return self._uplinks.setdefault(node, Uplink(cap.mbit_s)) if is_home else None

    async def _forward(self, forward: Forward) -> None:
        await self._listen(socket.socket(), forward)
        if self._outside:
            await self._listen(self._outside.socket(), forward)

    async def _listen(self, listener: socket.socket, forward: Forward) -> None:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind((LOOPBACK, forward.public_port))
        server = await asyncio.get_running_loop().create_server(
            lambda: _Connection(self, forward).caller, sock=listener, backlog=_BACKLOG
        )
        if self.cap:  # otherwise a paced sender would still send 64 kB at a time
            server.sockets[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, SEGMENT_BYTES)
        self._servers.append(server)

    async def judge(self, connections: Iterable[_Connection]) -> None:
        """Sever those that have a cut-off node at exactly one end, and mend the others.

        A look at the processes is slow, so one serves all who have been waiting for it.
        """
        self._unjudged.update(connections)
        async with self._turn:
            connections, self._unjudged = self._unjudged, set()
            cut_off = self._cut_off if connections else {}
            owners = await asyncio.to_thread(_socket_owners, cut_off) if cut_off else {}
            for connection in connections:
                callee = connection.forward.node if connection.forward.node in cut_off else None
                caller = owners.get(_caller_socket(connection)) if cut_off else None
                connection.sever(caller != callee)


def _socket_owners(nodes: dict[str, Process]) -> dict[str, str]:
    owners: dict[str, str] = {}
    for name, process in nodes.items():
        for member in (process, *process.descendants()):
            owners |= dict.fromkeys(_open_files(member.pid), name)
    return owners


def _calling_node(connection: _Connection, layout: Layout, role: str = "") -> str:
    """Among the nodes of that role, or all. Nothing is forwarded meanwhile, and a network that
    starts makes a thousand connections, so this must be quick."""
    socket_name = _caller_socket(connection)
    nodes = (node for node in layout.census().nodes if role in ("", node.role))
    return next((node.name for node in nodes if socket_name in _open_files(node.process.pid)), "")


def _open_files(pid: int) -> list[str]:
    """Without pathlib or a context for each, which take most of the time."""
    names = []
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback(os.close, folder := os.open(f"/proc/{pid}/fd", os.O_RDONLY))
        for descriptor in os.listdir(folder):  # noqa: PTH208
            try:
                names.append(os.readlink(descriptor, dir_fd=folder))
            except OSError:
                continue
    return names


def _caller_socket(connection: _Connection) -> str:
    """The socket at the far end, as /proc/PID/fd names it. This is the lookup that `ss` does."""
    peer = connection.caller.transport.get_extra_info("peername")
    if peer is None:
        return ""
    ends = struct.pack(
        "!HH16s16s",
        *(peer[1], connection.forward.public_port),
        *(socket.inet_aton(peer[0]), socket.inet_aton(LOOPBACK)),
    )
    query = struct.pack("BBxxi36sIii", socket.AF_INET, socket.IPPROTO_TCP, -1, ends, 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHH8x", 16 + len(query), _SOCK_DIAG_BY_FAMILY, 1) + query)
        answer = kernel.recv(4096)
    if struct.unpack_from("4xH", answer) != (_SOCK_DIAG_BY_FAMILY,):
        return ""
    return f"socket:[{struct.unpack_from('I', answer, _INODE_OFFSET)[0]}]"


def _keep_freed_memory() -> None:
    """Or the GNU C library would take new pages from the kernel for most of what is in flight."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_TRIM_THRESHOLD, _KEPT_BYTES)
        mallopt(_M_MMAP_THRESHOLD, IN_FLIGHT_BYTES)


def main() -> None:
    _keep_freed_memory()
    uvloop.run(helper.serve(Wire().obey))
