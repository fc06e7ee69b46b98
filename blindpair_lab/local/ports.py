"""Free loopback ports that stay free."""

import socket

LOOPBACK = "127.0.0.1"


class Ports:
    """Reserves each port with a socket that is bound but never listens.

    Linux hands such a port to nobody else, yet lets a server with SO_REUSEADDR listen on it. So
    there is no race before a node starts, nor while it is down.
    """

    def __init__(self) -> None:
        self._held: list[socket.socket] = []

    def reserve(self) -> int:
        return self._bind(0)

    def claim(self, port: int) -> bool:
        """Reserves that very port, if it is free."""
        try:
            self._bind(port)
        except OSError:
            self._held.pop().close()
            return False
        return True

    def _bind(self, wanted: int) -> int:
        held = socket.socket()
        self._held.append(held)
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind((LOOPBACK, wanted))
        port: int = held.getsockname()[1]
        return port

    def close(self) -> None:
        while self._held:
            self._held.pop().close()
