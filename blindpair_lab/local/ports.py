"""Free loopback ports that stay free."""

import socket

from blindpair.base.errors import Unavailable

LOOPBACK = "127.0.0.1"


class Ports:
    """Reserves each port with a socket that is bound but never listens.

    Linux hands such a port to nobody else, yet lets a server with SO_REUSEADDR listen on it. So
    there is no race before a node starts, nor while it is down.
    """

    def __init__(self) -> None:
        self._held: list[socket.socket] = []

    def reserve(self, wanted: int = 0) -> int:
        """Any port, or else that one."""
        held = socket.socket()
        self._held.append(held)
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            held.bind((LOOPBACK, wanted))
        except OSError as error:
            raise Unavailable(f"the network needs port {wanted}: {error.strerror}") from None
        port: int = held.getsockname()[1]
        return port

    def close(self) -> None:
        while self._held:
            self._held.pop().close()
