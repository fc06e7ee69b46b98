"""A run that is overdue shows where each of its processes stands, and fails.

The launcher and its helpers write their stacks to standard error, and each node to its log.
"""

import asyncio
import contextlib
import faulthandler
import os
import signal
from collections.abc import AsyncIterator
from typing import Any, cast

from blindpair.base.errors import BlindpairError
from blindpair_lab.local.processes import Process

_SIGNAL = signal.SIGWINCH  # A process that does not listen for it ignores it.
_STDERR = 2
_DUMPING_S = 2.0


class Overdue(BlindpairError):
    """A run has hung."""


def listen() -> None:
    """From now on this process, and any that it forks, shows its stacks when it is asked to."""
    signal.signal(_SIGNAL, lambda *_: _show_tasks())
    # This shows the threads, even if the interpreter is stuck and never runs the handler above.
    faulthandler.register(_SIGNAL, _STDERR, chain=True)


@contextlib.asynccontextmanager
async def due_within(limit_s: float) -> AsyncIterator[None]:
    """Raises `Overdue`. It needs the launcher's own event loop to be turning."""
    task, cancellations = asyncio.current_task(), 0
    assert task

    async def watch() -> None:
        nonlocal cancellations
        await asyncio.sleep(limit_s)
        faulthandler.dump_traceback(_STDERR)
        _show_tasks()
        family = Process.this().descendants()
        for process in family:
            _write(f"Process {process.pid} is {process.state}.")
        for process in family:  # Only now, since a stack is written word by word, to the same file.
            process.send(_SIGNAL)
        while True:  # A cancellation that is swallowed may be the very cause of the hang.
            await asyncio.sleep(_DUMPING_S)
            cancellations += task.cancel()

    watcher = asyncio.create_task(watch())
    try:
        yield
    finally:
        watcher.cancel()
        if cancellations:
            for _ in range(cancellations):
                task.uncancel()
            raise Overdue(
                f"the run did not end within {limit_s:.0f} s; "
                "its stacks are on standard error, and in the nodes' logs"
            )


def _show_tasks() -> None:
    """A thread's stack ends at its event loop, and says nothing of what the tasks await."""
    with contextlib.suppress(RuntimeError):  # There is no event loop.
        for task in asyncio.all_tasks():
            places, awaited = [], cast(Any, task.get_coro())
            while frame := getattr(awaited, "cr_frame", None):
                places.append(f"{frame.f_code.co_qualname}:{frame.f_lineno}")
                awaited = awaited.cr_await
            _write(f"Process {os.getpid()} is still in {' > '.join(places)}")


def _write(line: str) -> None:
    """Unbuffered, since a signal may come in the middle of another write."""
    with contextlib.suppress(OSError):
        os.write(_STDERR, f"{line}\n".encode())
