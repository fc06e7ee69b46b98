"""Carries a dealer's stream to a host that it cannot reach, if the roster names us for that host.

Both dial us, prove their keys and name each other. We then only copy bytes, over which the two
shake hands afresh. So we can lose or delay their stream, but neither read nor alter it.

We may be hosting too, and either of them may be our dealer. So all is done at our slots' instants.
"""

import asyncio
import contextlib
import socket
import time
from collections import Counter
from functools import partial

from prometheus_client import Counter as Metric

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.net.links import HANDSHAKE_TIMEOUT_S, Link, Links, traffic
from blindpair.net.member import background
from blindpair.net.slots import SlotScheduler
from blindpair.net.sockets import at_instant, when_readable, when_writable
from blindpair.net.tcp import Tcp
from blindpair.protocol.committee_messages import Hello
from blindpair.protocol.directory import Directory
from blindpair.protocol.routes import Route
from blindpair.volunteer.channels import Peer
from blindpair.volunteer.limits import FORWARDING_SHARE, Throttle
from blindpair.volunteer.uplink import Kind, Uplink

MAX_STREAMS_PER_HOST = 64

_JOINED = b"\x01"  # our word to each end that the other has come
_PIECE_S = 0.1  # a piece is what we may send in this time, and each stream holds one each way
_LARGEST_PIECE_BYTES = 2**17
_IDLE_S = 10.0  # both ends ping every second

_FORWARDED = Metric("volunteer_forwarded_bytes", "Bytes copied between dealers and their hosts.")


async def call_through(
    links: Links, address: str, forwarder: bytes, hello: Hello, slots: SlotScheduler
) -> socket.socket:
    """A bare connection that should lead to `hello.beyond`. Raises `Unavailable` or `OSError`."""
    with await links.dial(address, forwarder, slots=slots) as link:
        link.post(encode(hello))
        plain = await link.unwrap()
    try:
        if await when_readable(slots, plain, lambda: plain.recv(1)) != _JOINED:
            raise Unavailable("the forwarder hung up")
    except BaseException:
        slots.defer(plain.close)
        raise
    return plain


class Forwarding:
    def __init__(
        self,
        key: bytes,
        directory: Directory,
        throttle: Throttle,
        uplink: Uplink,
        slots: SlotScheduler,
    ) -> None:
        self._key, self._directory, self._throttle, self._slots = key, directory, throttle, slots
        self._uplink, self.forwarded_bytes = uplink, 0
        # By host and dealer. A dealer only waits here: it takes the host's call to use up room.
        self._dealers: dict[tuple[bytes, bytes], Link] = {}
        self._arrival = asyncio.Event()
        self._streams: Counter[bytes] = Counter()  # by host
        self._booked_until_s = 0.0

    @property
    def is_idle(self) -> bool:
        return not self._streams

    async def serve(self, link: Link, hello: Hello) -> None:
        ends = link.peer, hello.beyond or b""
        host, dealer = ends if hello.is_calling_back else reversed(ends)
        if not self._is_ours(host, dealer):
            raise PeerFault("no roster has us forward between those two")
        if hello.is_calling_back:
            await self._serve_host(link, dealer)
        else:
            await self._seat_dealer(link, host)

    def _is_ours(self, host: bytes, dealer: bytes) -> bool:
        return not any(map(self._directory.is_evicted, (host, dealer))) and any(
            self._key in roster.topology.forwarders.get(host, ())
            and dealer in roster.dealers
            and roster[dealer].group != roster[host].group  # as in any committee
            and roster.topology.route(dealer, host) is Route.FORWARD
            for roster in self._directory.rosters.values()
        )

    async def _seat_dealer(self, link: Link, host: bytes) -> None:
        if earlier := self._dealers.get(couple := (host, link.peer)):
            earlier.close()
        self._dealers[couple] = link
        self._arrival.set()
        self._arrival = asyncio.Event()
        try:
            await asyncio.sleep(HANDSHAKE_TIMEOUT_S)  # by when it has been joined, or has given up
        finally:
            if self._dealers.get(couple) is link:
                del self._dealers[couple]

    async def _serve_host(self, link: Link, dealer: bytes) -> None:
        if self._streams[link.peer] >= MAX_STREAMS_PER_HOST:
            raise Unavailable("that host has as many streams as it may")
        self._streams += (ours := Counter([link.peer]))
        try:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    while not (other := self._dealers.pop((link.peer, dealer), None)):
                        await self._arrival.wait()
                await self._join(link, other)
        finally:
            self._streams -= ours

    async def _join(self, host: Link, dealer: Link) -> None:
        with dealer, contextlib.ExitStack() as stack:
            ends = []
            for link in (host, dealer):
                ends.append(plain := await link.unwrap())
                stack.callback(self._slots.defer, plain.close)
            has_ended = asyncio.Event()
            async with background(self._copy(ends[0], ends[1], dealer.peer, has_ended)):
                await self._copy(ends[1], ends[0], host.peer, asyncio.Event())
                await has_ended.wait()

    async def _copy(
        self, source: socket.socket, sink: socket.socket, peer: bytes, ended: asyncio.Event
    ) -> None:
        piece, flow = _JOINED, Tcp(sink)
        flow.pace(self._bytes_per_s())  # until the uplink has seen that it is behind
        while piece:
            await asyncio.sleep(self._book(len(piece)))
            self._throttle.note_sent(len(piece))
            size = int(min(_PIECE_S * self._bytes_per_s(), _LARGEST_PIECE_BYTES))
            async with asyncio.timeout(_IDLE_S):
                while piece:
                    sent = await when_writable(self._slots, sink, partial(sink.send, piece))
                    self._uplink.note(flow, peer, Kind.FORWARDED, sent)
                    piece = piece[sent:]
                piece = await when_readable(self._slots, source, partial(source.recv, size))
        await at_instant(self._slots, lambda: sink.shutdown(socket.SHUT_WR))
        ended.set()

    def _book(self, size_bytes: int) -> float:
        """Counts a piece towards our owner's limits, and returns the wait for its turn."""
        self.forwarded_bytes += size_bytes
        _FORWARDED.inc(size_bytes)
        traffic.count(size_bytes)  # as it came
        traffic.count(size_bytes)  # and as it goes
        wait_s = max(0.0, self._booked_until_s - (now_s := time.monotonic()))
        self._booked_until_s = now_s + wait_s + size_bytes / self._bytes_per_s()
        return max(wait_s, self._throttle.rest_after_reading(Peer.DEALER, size_bytes))

    def _bytes_per_s(self) -> float:
        return FORWARDING_SHARE * self._throttle.upload_bytes_per_s
