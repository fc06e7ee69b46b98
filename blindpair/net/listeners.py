"""Listening sockets, for one process or for several that share a port."""

import contextlib
import socket
from collections.abc import Iterator

from blindpair.base.errors import BadInput

BACKLOG = 4096


def listen_on(host: str, port: int, *, is_shared: bool = False) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server(
            (host, port), family=family, backlog=BACKLOG, reuse_port=is_shared
        )
    except OSError as error:
        raise BadInput(f"cannot listen on {host}:{port}: {error.strerror}") from None
    listener.setblocking(False)
    return listener


@contextlib.contextmanager
def shared_listeners(host: str, port: int, count: int) -> Iterator[list[socket.socket]]:
    """The kernel spreads callers evenly over them."""
    listen_on(host, port).close()  # Or a second copy of the node would quietly share the port too.
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(listen_on(host, port, is_shared=True)) for _ in range(count)]
