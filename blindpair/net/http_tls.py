"""TLS for an HTTP server's callers, in which OpenSSL reads and writes the socket itself.

The event loop's own TLS copies each record through two buffers, and ends each read with an
exception. That is a fifth of what a poll costs a relay (journal/decisions/cheaper-polls.md).
"""

import asyncio
import contextlib
import socket
import ssl
from typing import Any

from blindpair.base.errors import BadInput
from blindpair.net.tls import prefer_a_cheap_curve, shake_hands

RECORD_BYTES = 16 * 1024  # One read takes a whole record, so OpenSSL keeps nothing back from us.


def server_tls(pem_file: str) -> ssl.SSLContext | None:
    """From one file with a private key and its chain. With no file, serve plain HTTP."""
    if not pem_file:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    # A resumed session would tell us that two connections are the same person. TLS 1.2 resumes
    # even without tickets, by an id that it sends in the clear.
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.num_tickets = 0
    prefer_a_cheap_curve(context)
    try:
        context.load_cert_chain(pem_file)
    except OSError:
        raise BadInput(f"{pem_file} does not hold a private key and its certificate") from None
    return context


class TlsTransport(asyncio.Transport):
    """The protocol is paused while anything is unsent."""

    def __init__(self, caller: socket.socket, tls: ssl.SSLContext, protocol: asyncio.Protocol):
        """It takes the socket over. Raises `OSError` if the caller has hung up."""
        with caller:
            caller.getpeername()  # Wrapping one that has been reset would lose its descriptor.
            caller.setblocking(False)
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.socket = tls.wrap_socket(caller, server_side=True, do_handshake_on_connect=False)
        self._protocol, self._loop = protocol, asyncio.get_running_loop()
        self._unsent, self._is_closing = b"", False

    async def start(self) -> None:
        """Raises `OSError`."""
        try:
            await shake_hands(self.socket, None)
        except BaseException:
            self.socket.close()
            raise
        self._loop.add_reader(self.socket.fileno(), self._read)
        self._protocol.connection_made(self)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self.socket.getpeername() if name == "peername" else default

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        pass

    def is_closing(self) -> bool:
        return self._is_closing

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._unsent:
            self._unsent += data
        elif not self._is_closing and (rest := self._send(data)):
            self._unsent = rest
            self._loop.add_writer(self.socket.fileno(), self._write_on)
            self._protocol.pause_writing()

    def close(self) -> None:
        """It drops what is unsent, so wait until writing is resumed."""
        with contextlib.suppress(OSError, ValueError):
            self.socket.unwrap()  # This says goodbye. The caller's own is not waited for.
        self.abort()

    def abort(self) -> None:
        if not self._is_closing:
            self._is_closing, self._unsent = True, b""
            self._loop.remove_reader(self.socket.fileno())
            self._loop.remove_writer(self.socket.fileno())
            self.socket.close()
            self._loop.call_soon(self._protocol.connection_lost, None)

    def _read(self) -> None:
        try:
            data = self.socket.read(RECORD_BYTES)
        except ssl.SSLWantReadError:
            return
        except OSError:
            data = b""
        if data:
            self._protocol.data_received(data)
        else:
            self.abort()

    def _send(self, data: bytes | bytearray | memoryview) -> bytes:
        """Returns what must wait."""
        try:
            while data:
                data = data[self.socket.write(data) :]
        except ssl.SSLWantWriteError:
            return bytes(data)
        except OSError:
            self.abort()
        return b""

    def _write_on(self) -> None:
        self._unsent = self._send(self._unsent)
        if not (self._unsent or self._is_closing):
            self._loop.remove_writer(self.socket.fileno())
            self._protocol.resume_writing()
