"""A port on loopback is open to every user of the machine. These keep the others out."""

import contextlib
import errno
import ipaddress
import socket
import struct
from collections.abc import Iterator
from pathlib import Path

from blindpair.base.errors import BadInput

Address = tuple[str, int]

_READS = 3  # A table that changes while it is read may skip a line.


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


def user_at(theirs: Address, ours: Address) -> int | None:
    """Who holds their end of a TCP connection, by the kernel's tables.

    None if no process does. The table would call an abandoned end root's.
    """
    # A program may call an IPv4 address from an IPv6 socket, as Java's do.
    tables = {"tcp": "", "tcp6": "::ffff:"}
    for _ in range(_READS):
        for table, prefix in tables.items():
            ends = [_spelt(prefix + host, port) for host, port in (theirs, ours)]
            path = Path("/proc/net", table)
            for line in path.read_text().splitlines()[1:] if path.exists() else ():
                _slot, local, remote, *_state, uid, _timeout, inode = line.split()[:10]
                if [local, remote] == ends and int(inode):
                    return int(uid)
    return None


def _spelt(host: str, port: int) -> str:
    words = struct.iter_unpack("=I", ipaddress.ip_address(host).packed)
    return "".join(f"{word:08X}" for (word,) in words) + f":{port:04X}"
