"""Networks that share a machine can take turns to start, since a start keeps several cores busy.

Whoever runs them, such as the test suite, names a Unix socket in `BLINDPAIR_TURNS`. A network
connects, waits until the other end has finished writing, and hangs up when it is ready.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import AsyncIterator

VARIABLE = "BLINDPAIR_TURNS"


def ask_for_turn() -> socket.socket | None:
    """It is readable once the turn has come. None, if nobody gives out turns."""
    if not (path := os.environ.get(VARIABLE)):
        return None
    line = socket.socket(socket.AF_UNIX)
    line.connect(path)
    return line


@contextlib.asynccontextmanager
async def turn_to_start() -> AsyncIterator[None]:
    with ask_for_turn() or contextlib.nullcontext() as line:
        if line:
            line.setblocking(False)
            await asyncio.get_running_loop().sock_recv(line, 1)
        yield
