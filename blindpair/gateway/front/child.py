"""A process that the desk starts. Its standard input is their pipe, and it ends when that does."""

import contextlib
import gc
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Coroutine, Iterator, Sequence
from typing import TypeVar

import msgspec
import uvloop

from blindpair.base.errors import Unavailable
from blindpair.net.logs import log_bug

T = TypeVar("T")

_OBJECTS_PER_COLLECTION = 20_000


def command(module: str) -> tuple[str, ...]:
    """A fresh interpreter, since a fork would copy gRPC's threads and all that the desk knows."""
    return sys.executable, "-P", "-c", f"from {module} import main; main()"


@contextlib.contextmanager
def running(
    words: Sequence[str], end: socket.socket, descriptors: Sequence[int] = ()
) -> Iterator[subprocess.Popen[bytes]]:
    """The last of the `words` is for `serve`, in JSON."""
    with end:
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
        process = subprocess.Popen(words, stdin=end.fileno(), pass_fds=descriptors, env=environment)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def serve(work: Callable[[T, socket.socket], Coroutine[None, None, None]], kind: type[T]) -> None:
    """The child's whole life."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches us too, but is for the desk.
    end = socket.socket(fileno=os.dup(sys.stdin.fileno()))  # the loop will close no standard stream
    collect_seldom()
    try:
        uvloop.run(work(msgspec.json.decode(sys.argv[-1], type=kind), end))
    except* Unavailable:
        pass
    except* Exception as errors:
        log_bug(errors.exceptions[0])  # A traceback would print the message, and perhaps a secret.
        sys.exit(1)


def collect_seldom() -> None:
    """A full collection stops a busy desk for as long as a reply can wait, and finds little."""
    gc.freeze()
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
