"""What the kernel knows of a TCP connection, and how it is paced. Only Linux does either."""

import contextlib
import socket
import struct
import sys
from typing import NamedTuple

_SO_MAX_PACING_RATE = 47  # Python has no name for it
_INFO = struct.Struct("68xI28xI16xQ16xII8xQ32xQQI")  # the fields that we want of `tcp_info`


class Sending(NamedTuple):
    retransmitted: int = 0  # packets, so far
    unsent_bytes: int = 0
    bytes_per_s: int = 0  # that arrived in the last round trip
    round_trip_s: float = 0.0  # lately
    least_round_trip_s: float = 0.0
    duplicated: int = 0  # of those retransmitted: the peer has said that it got them twice
    sent_bytes: int = 0  # so far, each counted once
    acknowledged_bytes: int = 0


class Tcp:
    """Its socket may be closed at any time, and then nothing is being sent."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection

    def pace(self, bytes_per_s: float) -> None:
        """Have the kernel space our packets out. Unpaced, TCP fills the router's queue."""
        if sys.platform == "linux" and bytes_per_s < 2**31 and self._connection.fileno() >= 0:
            with contextlib.suppress(OSError):  # An emulated Linux may not know the option.
                rate = int(bytes_per_s)
                self._connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)

    def look(self) -> Sending:
        if sys.platform == "linux" and self._connection.fileno() >= 0:
            info = self._connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _INFO.size)
            fields = _INFO.unpack(info.ljust(_INFO.size, b"\0"))
            trip_us, again, acknowledged, unsent, least_us, rate, sent, resent, twice = fields
            trips_s = trip_us / 1e6, least_us / 1e6
            return Sending(again, unsent, rate, *trips_s, twice, sent - resent, acknowledged)
        return Sending()
