"""Which user is at the other end of a TCP connection on this machine. The kernel's tables say."""

import ipaddress
import struct
from pathlib import Path

Address = tuple[str, int]

_READS = 3  # A table that changes while it is read may skip a line.


def user_at(theirs: Address, ours: Address) -> int | None:
    """None if no process holds that end. The table would call an abandoned one root's."""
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
