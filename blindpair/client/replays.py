"""Where a replay runs. It computes for up to seconds, and a late poll would date the question."""

import asyncio
import hashlib
import os
import pickle
import subprocess
import sys
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from queue import SimpleQueue
from typing import Self

from blindpair.base.errors import Unavailable
from blindpair.client.query import Query
from blindpair.client.replay import Replay, replay
from blindpair.model import catalogue

ReplayBy = Callable[[bytes | Path, Query], Awaitable[Replay]]
"""It is given the model's file, whose hash has been checked, or the folder of an imported one."""

_LOOK_EVERY_S = 1.0
_FROZEN_AFTER_LOOKS = 5  # They are counted, so that a pause of our own is no part of the wait.


async def here(model_file: bytes | Path, query: Query) -> Replay:
    """On the event loop, which it holds up. That suits a simulated clock, and no person."""
    return _replay(model_file, query)


class Worker:
    """Replays in other processes, which any number of clients may share. Use it as `with`.

    A thread would share the interpreter's lock with the polls, and rest on how often NumPy lets it
    go. The processes start before any question, and end when their input does, so none outlives a
    killed parent.
    """

    def __init__(self, processes: int = 1) -> None:
        self._threads = ThreadPoolExecutor(processes)  # They only wait on the pipes.
        self._free = SimpleQueue[subprocess.Popen[bytes]]()
        for _ in range(processes):
            self._free.put(_start())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._threads.shutdown(cancel_futures=True)
        while not self._free.empty():
            _end(self._free.get())

    async def __call__(self, model_file: bytes | Path, query: Query) -> Replay:
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._threads, self._call, model_file, query)

    def _call(self, model_file: bytes | Path, query: Query) -> Replay:
        """A process that has died or frozen is replaced, once."""
        process = self._free.get()
        try:
            for _ in range(2):
                if process.poll() is not None:
                    _end(process)
                    process = _start()
                with ThreadPoolExecutor(1) as thread:
                    exchange = thread.submit(_exchange, process, model_file, query)
                    _kill_if_frozen(process, exchange)
                if result := exchange.result():
                    return result
                _end(process)
        except OSError:
            pass  # No other process could be started.
        finally:
            self._free.put(process)
        raise Unavailable("this device could not run the model, to check the answer")


def _exchange(
    process: subprocess.Popen[bytes], model_file: bytes | Path, query: Query
) -> Replay | None:
    assert process.stdin
    assert process.stdout
    try:
        pickle.dump((model_file, query), process.stdin)
        process.stdin.flush()
        result: Replay = pickle.load(process.stdout)
    except (OSError, EOFError, pickle.UnpicklingError):
        return None
    return result


def _kill_if_frozen(process: subprocess.Popen[bytes], exchange: Future[Replay | None]) -> None:
    """A slow device may take any time. Only a process that has stopped computing is frozen."""
    ticks, still_looks = 0, 0
    while still_looks < _FROZEN_AFTER_LOOKS:
        if wait([exchange], _LOOK_EVERY_S).done:
            return
        earlier, ticks = ticks, _processor_ticks(process)
        still_looks = still_looks + 1 if ticks == earlier else 0
    process.kill()


def _processor_ticks(process: subprocess.Popen[bytes]) -> int:
    """Its `utime` and `stime`, of proc(5). They can be read until we have waited for it."""
    after_name = Path(f"/proc/{process.pid}/stat").read_bytes().rpartition(b")")[2].split()
    return int(after_name[11]) + int(after_name[12])


def _start() -> subprocess.Popen[bytes]:
    """Ctrl-C is for its parent to act on, and a traceback could quote a question."""
    return subprocess.Popen(
        [sys.executable, "-P", "-m", "blindpair.client.replays"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        process_group=0,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
    )


def _end(process: subprocess.Popen[bytes]) -> None:
    if process.stdout and not process.stdout.closed:
        process.kill()
        process.communicate()


def _replay(model_file: bytes | Path, query: Query) -> Replay:
    if isinstance(model_file, Path):
        return replay(catalogue.find(query.model.digest, model_file), query)
    return replay(catalogue.find(hashlib.sha256(model_file).digest(), Path(), model_file), query)


if __name__ == "__main__":
    while sys.stdin.buffer.peek():  # type: ignore[union-attr]
        pickle.dump(_replay(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
        sys.stdout.buffer.flush()
