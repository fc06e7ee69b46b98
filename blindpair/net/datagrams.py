"""The sockets and timers around each link's `Bypass`, and when a link gets one."""

import asyncio
import contextlib
import math
import os
import socket
import time
from collections.abc import Callable

from blindpair.base.errors import Unavailable
from blindpair.net.bypass import Bypass
from blindpair.net.links import Link, RateLimit, Taker, traffic
from blindpair.net.losses import Losses

_DATAGRAM_BYTES = 1200
_READS_A_TURN = 64
_FRAMES_WORTH = 0.25  # of a datagram, so a flood can take about a tenth of a core
_TIMERS_GRAIN_S = 0.001


class Port:
    """One UDP socket for all the links from one of our addresses. It exists only while in use."""

    def __init__(self, ip: str, number: int) -> None:
        self._ip, self._wanted = ip, number
        self._socket: socket.socket | None = None
        self._users: dict[Detour, str] = {}  # with each one's peer's IP address
        self._loop, self._limit = asyncio.get_running_loop(), RateLimit()

    def join(self, user: "Detour", peers_ip: str) -> int:
        """Returns the port's number. Raises `OSError`."""
        if not self._socket:
            self._socket = _bind(self._ip, self._wanted)
            self._listen()
        self._users[user] = peers_ip
        return int(self._socket.getsockname()[1])

    def leave(self, user: "Detour") -> None:
        del self._users[user]
        if self._socket and not self._users:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
            self._socket = None

    def send(self, user: "Detour", data: bytes, port: int) -> None:
        """Only ever to the link's own far end, so that no peer can aim us at another machine."""
        assert self._socket
        traffic.count_datagram(len(data))
        try:  # noqa: SIM105 (`suppress` is three calls more)
            self._socket.sendto(data, (self._users[user], port))
        except OSError:
            pass  # as if it had been lost on the way

    def read(self) -> int:
        """Hands out what has come, and says how many datagrams that was."""
        for count in range(_READS_A_TURN):
            if not self._socket:
                return count
            try:
                data, (ip, port, *_) = self._socket.recvfrom(_DATAGRAM_BYTES)
            except OSError:
                return count
            for user in [each for each, peers_ip in self._users.items() if peers_ip == ip]:
                if user.take_datagram(data, port):
                    traffic.count_datagram(len(data))
                    break
        return _READS_A_TURN

    def _listen(self) -> None:
        if self._socket:
            self._loop.add_reader(self._socket.fileno(), self._read_within_limit)

    def _read_within_limit(self) -> None:
        """While we rest from a flood, our peers' frames time out and come by their links."""
        if (pause_s := self._limit.charge(self.read() * _FRAMES_WORTH)) and self._socket:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.call_later(pause_s, self._listen)


def _is_loopback(ip: str) -> bool:
    return ip.startswith("127.") or ip == "::1"


def _bind(ip: str, wanted: int) -> socket.socket:
    with contextlib.ExitStack() as on_failure:
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        opened = on_failure.enter_context(socket.socket(family, socket.SOCK_DGRAM))
        opened.setblocking(False)
        try:
            opened.bind((ip, wanted))
        except OSError:
            opened.bind((ip, 0))
        on_failure.pop_all()
    return opened


class Detour:
    """It stays out of its link's way until either end has seen that link lose packets. Once the
    losses have ended, frames go by the link again.

    `take` gets the peer's frames, by whichever way they came. `note_sent` gets the bytes that we
    send beyond the frames' own.
    """

    def __init__(
        self, link: Link, port: Port, max_bytes: int, take: Taker, note_sent: Callable[[int], None]
    ) -> None:
        self._link, self._max_bytes, self._take, self._note_sent = link, max_bytes, take, note_sent
        # A peer on loopback comes through a tunnel, which carries no datagrams.
        self._port = None if _is_loopback(link.far_end[0]) else port
        self._loop = asyncio.get_running_loop()
        self._bypass: Bypass | None = None
        self._alarm: asyncio.TimerHandle | None = None
        self._alarm_at_s, self._resting_until_s = math.inf, 0.0
        self._extra_bytes = 0
        self._losses = Losses(time.monotonic())

    def look_for_loss(self) -> None:
        if not self._port:
            return
        self._losses.read(self._link.look(), now_s := time.monotonic())
        if self._bypass:
            self._losses.count(self._bypass.repaired, now_s)
            self._bypass.repaired, self._bypass.is_needed = 0, now_s < self._losses.lossy_until_s
        elif now_s < self._losses.lossy_until_s:
            self.open()

    def open(self) -> Bypass:
        self._losses.presume(time.monotonic())
        number = 0
        try:
            number = self._port.join(self, self._link.far_end[0]) if self._port else 0
        except OSError:
            self._port = None
        self._bypass = Bypass(number, self._post, self._send_datagram, os.urandom)
        self._link.detour = self._send
        return self._bypass

    def close(self) -> None:
        """Before the link is closed, which then still delivers what was on its way."""
        if self._bypass:
            self._bypass.flush()
            if self._port:
                self._port.leave(self)
        if self._alarm:
            self._alarm.cancel()
        self._bypass = self._port = self._link.detour = None

    def take_message(self, data: bytes) -> float | None:
        """As a `Taker`, for what the link brings with `MARK`. None if it completes no frame."""
        (self._bypass or self.open()).take_message(data, time.monotonic())
        return self._deliver()

    def take_datagram(self, data: bytes, port: int) -> bool:
        if not (self._bypass and self._bypass.take_datagram(data, port, time.monotonic())):
            return False
        if not self._resting_until_s:
            self._deliver()
        return True

    def _send(self, frame: bytes) -> None:
        assert self._bypass
        self._extra_bytes -= len(frame)
        self._bypass.send(frame, time.monotonic())
        self._settle()

    def _deliver(self) -> float | None:
        pause_s = None
        while self._bypass and (frame := self._bypass.next_frame()) is not None:
            self._link.read_bytes += len(frame)
            if pause_s := max(pause_s or 0.0, self._take(frame)):
                self._resting_until_s = time.monotonic() + pause_s
        self._settle()
        return pause_s

    def _settle(self) -> None:
        """The alarm is moved only forward, so most frames cost it nothing."""
        if self._extra_bytes > 0:
            self._note_sent(self._extra_bytes)
            self._extra_bytes = 0
        if not self._bypass:
            return
        if (due_s := min(self._bypass.due_s, self._resting_until_s or math.inf)) < self._alarm_at_s:
            if self._alarm:
                self._alarm.cancel()
            wait_s = max(due_s - time.monotonic(), _TIMERS_GRAIN_S)
            self._alarm, self._alarm_at_s = self._loop.call_later(wait_s, self._ring), due_s

    def _ring(self) -> None:
        if self._port:
            self._port.read()  # If it was we who were late, the acknowledgement is waiting there.
        if 0 < self._resting_until_s <= time.monotonic():
            self._resting_until_s = 0.0
            self._deliver()
        if self._bypass:
            self._bypass.tick(time.monotonic())
        self._alarm_at_s = math.inf
        self._settle()

    def _post(self, data: bytes) -> None:
        self._extra_bytes += len(data)
        with contextlib.suppress(Unavailable):  # The link's reader will meet that too.
            self._link.post(data, self._max_bytes, is_direct=True)

    def _send_datagram(self, data: bytes, port: int) -> None:
        if self._port:
            self._extra_bytes += len(data)
            self._port.send(self, data, port)
