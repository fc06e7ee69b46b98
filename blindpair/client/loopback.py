"""A port on loopback is open to every user of the machine. These keep the others out.

The kernel holds both ends of such a connection, so it can also say whether a reply was read.
"""

import contextlib
import errno
import fcntl
import ipaddress
import socket
import struct
import termios
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from blindpair.base.errors import BadInput

Address = tuple[str, int]

_READS = 3  # A table that changes while it is read may skip a line.
_TCP_CLOSE_WAIT = 8  # They have closed their end, with no reset.


class _End(NamedTuple):
    user: int
    unread_bytes: int


def require_no_proxy() -> None:
    """HTTP libraries send even a call to this machine to the proxy, in the clear."""
    proxies = urllib.request.getproxies_environment()
    is_exempt = all(map(urllib.request.proxy_bypass, ("127.0.0.1", "localhost")))
    if (kinds := proxies.keys() & {"http", "all"}) and not is_exempt:
        raise BadInput(
            f"{max(kinds)}_proxy is set, so your programs would send their questions to a proxy. "
            "Leave out --port, or add 127.0.0.1,localhost to no_proxy, here and for those programs"
        )


@contextlib.contextmanager
def held_for_ipv6(port: int) -> Iterator[None]:
    """A program that calls `localhost` may try ::1 first, and tell its question to whoever listens.

    While we hold the port there, nobody can. The program is refused, and goes on to 127.0.0.1.
    """
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(socket.socket(socket.AF_INET6)).bind(("::1", port))
        except OSError as error:  # Any other says that this machine has no IPv6.
            if error.errno == errno.EADDRINUSE:
                raise BadInput(f"cannot listen on [::1]:{port}: {error.strerror}") from None
        yield


class Table:
    """The kernel's TCP connections, as far as a process holds them.

    It would call an abandoned end root's.
    """

    def __init__(self) -> None:
        self._ends: dict[tuple[str, ...], _End] = {}
        for path in filter(Path.exists, (Path("/proc/net/tcp"), Path("/proc/net/tcp6"))):
            for line in path.read_text().splitlines()[1:]:
                _slot, local, remote, _state, queues, *_, uid, _timeout, inode = line.split()[:10]
                if int(inode):
                    self._ends[local, remote] = _End(int(uid), int(queues.partition(":")[2], 16))

    def end_at(self, theirs: Address, ours: Address) -> _End | None:
        # A program may call an IPv4 address from an IPv6 socket, as Java's do.
        for prefix in ("", "::ffff:"):
            key = tuple(_spelt(prefix + host, port) for host, port in (theirs, ours))
            if key in self._ends:
                return self._ends[key]
        return None


def user_at(theirs: Address, ours: Address) -> int | None:
    """Who holds their end of a TCP connection. None if no process does."""
    ends = (Table().end_at(theirs, ours) for _ in range(_READS))
    return next((end.user for end in ends if end), None)


def was_read(ours: socket.socket) -> bool | None:
    """Whether the program has taken all that we sent. None while it still may.

    One that closes its end resets the connection if anything is unread, or comes later.
    """
    is_on_its_way = any(fcntl.ioctl(ours, termios.TIOCOUTQ, bytes(4)))
    if ours.family == socket.AF_UNIX:  # Here that counts whatever is unread.
        return None if is_on_its_way else not ours.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    try:
        end = Table().end_at(ours.getpeername(), ours.getsockname())
    except OSError:  # After a reset there is no peer.
        return False
    [state] = ours.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
    has_taken_all = not end.unread_bytes if end else state == _TCP_CLOSE_WAIT
    return (has_taken_all and not is_on_its_way) or None


def _spelt(host: str, port: int) -> str:
    words = struct.iter_unpack("=I", ipaddress.ip_address(host).packed)
    return "".join(f"{word:08X}" for (word,) in words) + f":{port:04X}"
