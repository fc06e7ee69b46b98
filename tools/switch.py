"""An Ethernet switch with a fixed delay, for kernels that lack netem: switch.py PORTS DELAY_S

It makes the devices port0, port1, ... A frame goes to the port that its address's last byte names.
"""

import contextlib
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_TAP_NO_PI_VNET, _CHECKSUM_AND_TSO = 0x5002, 0x3
_LAST_ADDRESS_BYTE = 10 + 5  # after virtio's header
_NAP_S = 0.0005


def main(count: int, delay_s: float) -> None:
    ports = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(count)]
    for number, port in enumerate(ports):
        fcntl.ioctl(port, _TUNSETIFF, struct.pack("16sH22x", b"port%d" % number, _TAP_NO_PI_VNET))
        fcntl.ioctl(port, _TUNSETOFFLOAD, _CHECKSUM_AND_TSO)
    os.write(sys.stdout.fileno(), b"ready\n")
    parent = os.getppid()
    line: deque[tuple[float, int, bytes]] = deque()
    while os.getppid() == parent:
        time.sleep(_NAP_S)
        due_s = time.monotonic() + delay_s - _NAP_S
        for port in select.select(ports, [], [], 0)[0]:
            with contextlib.suppress(OSError):
                for _ in range(256):
                    frame = os.read(port, 66000)
                    if frame[_LAST_ADDRESS_BYTE] < count:
                        line.append((due_s, ports[frame[_LAST_ADDRESS_BYTE]], frame))
        now_s = time.monotonic()
        while line and line[0][0] <= now_s:
            with contextlib.suppress(OSError):
                os.write(*line.popleft()[1:])


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
