"""Free loopback ports that stay free."""

import socket

from blindpair_lab.internet.namespace import Namespace

LOOPBACK = "127.0.0.1"


class Ports:
    """Reserves each port with a socket that is bound but never listens.

    Linux hands such a port to nobody else, yet lets a server with SO_REUSEADDR listen on it. So
    there is no race before a node starts, nor while it is down.
    """

    def __init__(self, also_in: Namespace | None = None) -> None:
        self._also_in = also_in
        self._held: list[socket.socket] = []

    def reserve(self) -> int:
        while not self._claim_inside(port := self._bind(socket.socket(), 0)):
            pass
        return port

    def claim(self, port: int) -> bool:
        """Reserves that very port, if it is free."""
        return self._claim(socket.socket(), port) and self._claim_inside(port)

    def _claim_inside(self, port: int) -> bool:
        return not self._also_in or self._claim(self._also_in.socket(), port)

    def _claim(self, held: socket.socket, port: int) -> bool:
        try:
            self._bind(held, port)
        except OSError:
            self._held.pop().close()
            return False
        return True

    def _bind(self, held: socket.socket, wanted: int) -> int:
        self._held.append(held)
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind((LOOPBACK, wanted))
        port: int = held.getsockname()[1]
        return port

    def close(self) -> None:
        while self._held:
            self._held.pop().close()
